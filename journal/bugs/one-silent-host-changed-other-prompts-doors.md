# One silent host changed the doors of other prompts

Status: fixed

A lead from a model that read 0.4.0's fixes. It has no script.

**How it showed.** In a simulation, after one host had ignored one request, the gateway used none of its six entries as a
door for any prompt, until some host was heard. So a host could switch a trait of the gateway on, for its colluders to look for.

**Cause.** [Testing entries](../testing-entries.md) keeps the unused entries from being doors while hosts go unheard, since
they may be needed to carry the prompt. The test itself takes three operators' hosts, but this rule took one.

**Fix.** It applies to the prompt that the silent host was sent, and to all prompts only once three operators' hosts are unheard.

**What failed.** Asking for three in every case. A query behind five silent entries had then used the sixth as a door, and
waited out its 30 s.

**Test.** `test_a_silent_host_does_not_change_the_doors_of_other_prompts`.
