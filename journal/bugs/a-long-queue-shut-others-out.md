# One program's long queue shut out the others, and its own new queries

Status: fixed

A tester, a model, found three faults in [the queue that waits](../a-queue-that-waits.md). On real processes, one program sent 200 queries a second for 65 s to six hosts, and then five a second. Another asked once a second.

**It filled the gateway.** The limit of 7,680 places was for each flow, and a program's short and long prompts are two flows. The other program had 22 queries of 100 refused.
The limit now counts all flows, and the largest gives way. None was refused. At first it counted one model's, and a second tester filled every place with a batch and a few queries for another model.

**It took every socket.** With a hard limit of 1,024 open files and 100 queries a second, the gateway could accept no one after 11 s. The other program's wait passed 40 s, and 16 of its 50 queries were answered.
A gateway now has places for only seven eighths of its files, and all 50 were. A larger burst is now refused in part, where it waited unheard.

**Its new queries stopped passing.** An overload's first 5 s are kept as a burst. New queries passed those only while under 1.5 s of them waited. After one chance cluster, or when answers ended in waves,
they all waited for the whole backlog. Of 100 sent 15 to 35 s after the overload, 24 were answered by 47 s. Now as many may wait as the flow has lately fallen by, and all 100 were.

We tried these rules in the model of `tests/gateway/test_queue.py`, on 36 steep overloads and bursts:

| New queries pass while they are fewer than | Runs in which some waited over 8 s | Tests of batches |
|---|---|---|
| A swing, as before | 26 | Pass |
| Any number | 14 | Two fail |
| An eighth of the flow, and the peak is remembered as long | 0 | Three fail |
| A sixteenth | 12 | One fails |
| **Its fall, less a half for each arrival** | 2 | Pass |

On 36 new runs, the first rule gave 27 and the last none. It helps only below two thirds of capacity.

**Tests.** `tests/gateway/test_queue.py::test_the_queues_of_two_models_together_leave_places_free`, `tests/gateway/test_queue.py::test_several_flows_together_leave_a_light_user_a_place`, `tests/end_to_end/test_few_files.py::test_a_queue_leaves_the_gateway_sockets_for_others` and
`tests/gateway/test_queue.py::test_new_queries_keep_passing_what_a_steep_overload_began_with`.
