# In a small network, a restored text reaches few hosts

Status: fixed

K99. A model that was checking the promises found it. After every machine had lost power, a public system prompt hit in none of 11 queries to a real model.

Listed texts are kept only in memory, so the cut lost them all, and the next declaration gave the text back to one host. Among eight hosts or fewer, every host should hold every text.
But one that lacks a text asks only its numbered slots, its counting hosts and its sponsor. If the host that has it is none of those, the others never find it, and read the prompt again. No answer is wrong.

**Fix.** Among eight hosts or fewer, a host that lacks a public text asks all the others. Any slot also [takes its text from its first prompt](../keys-for-listed-texts.md), so a lost text needs no declaration.
We didn't repeat the run on a real model.

**The misses after halts.** Another record had three, each about 24 s after a halt. We paused four of ten simulated relays for 25 s, among 20 hosts, and 14 of 470 queries missed on eight seeds.
Each was sent during the pause, and answered by a host that is no slot. Thirteen had first asked a slot in vain, and at the other the gateway was avoiding both. None that was sent after the pause missed.
So a slot behind hung relays is given up like any silent host, which costs only a reading. We couldn't check that the record's three were of this kind.

**Test.** `tests/routing/test_slots.py::test_one_declaration_restores_a_lost_text_to_all_where_every_host_is_a_slot`
