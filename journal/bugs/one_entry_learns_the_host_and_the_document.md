# One entry could learn a user's host, and from that their document

Status: partly fixed

Script: `one_entry_learns_the_host_and_the_document`. Found by an independent tester of 0.4.0, a model.

**How it showed.** A user opened eight chats about one public document. One entry, from the byte counts of its own links, named
the host among 60 in six trials of six, and the document among ten in four or five.

**Cause.** Each request takes a random one of its host's five doors, so an entry soon sees most of them, and the ledger says
whose they are. And every prompt with a rare shared part went to that part's one slot, which anyone can compute.

**Fix.** Among over 32 hosts, a prompt that didn't draw the lot goes to a part's slots only if the bulletin lists the part. Otherwise its
host is drawn by lot, and says nothing of it. The script now names neither in any of six trials.

**Cost.** Such a prompt misses a part that some drawn gateway has shared, until three have. At the peak on 100 simulated hosts, on two seeds, hits
went from 55% to 55 and 50%, and p99 from 2.52 s to 2.51 and 2.58.

**What was left,** until [the middle relay](../the-middle-relay.md) hid the host. An entry still learned the host of a conversation over several turns. The host still depended on the part for one gateway in 16, for
listed parts, which many users send, and among 32 hosts or fewer. There little gets listed, so the rule would end sharing, and a host tells five bits at most.

**What was not built.** Fixing each entry's door by the gateway's secret would give hosts three bits that name the gateway. And even one
door confirms a wrong guess only five times in as many as there are relays. A full fix needed a third relay on each path.

**What is left** is K45 of the list for 0.5.0. Two colluding relays can [learn a host](../../docs/threat-model.md#how-often-colluders-learn-a-host) by matching a stream's times, and under five relay operators an entry can be the door.

**Tests.** `tests/routing/test_listed_texts.py`. For the middle relay, `tests/overlay/test_middles.py`.
