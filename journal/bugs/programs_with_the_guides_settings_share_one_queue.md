# Programs with the guide's settings shared one turn

Status: partly fixed

Script: `programs_with_the_guides_settings_share_one_queue`. Found by an independent tester, a model.

**How it showed.** One question waited behind another process's batch of 900, and was refused after 20 s.

**Cause.** A program was known by its address, `Authorization` and `User-Agent`, which are the same for all that use one library as the guide
says. Anthropic's key, in `X-Api-Key`, was not looked at.

| A program is | |
|---|---|
| A connection | The batch has 900 |
| A header of ours | An option, which no program in plain use sets |
| A process | Exact, but on Linux it means searching every process's open files for each connection, and it fails for other accounts, containers and proxies. See below |
| A sender and its settings | A batch whose settings vary would get a turn for each query |
| **The same, for three sets of settings at a time** | The sender's others share a fourth turn |

**Fix.** The last. Settings are the model, limit, temperature, schema, tools and system prompt.

**Test.** `tests/gateway/api/test_programs.py`.

**Programs that look just alike.** Nothing in their requests parts them, but their timing often does. A batch that gets
others refused is one that sent far more at once than it can be served, and a question comes later, alone. So a query that
comes a second after the last, and finds 32 of its kind waiting, goes first, as a sparse flow does in FQ-CoDel. Only one at a time
may, so a slow batch whose own queries come that way loses one stream at most. Behind 900 queries such a question was
refused, and now waits for one answer to end. On real processes, with the same settings in both programs, a question 12 s after the batch began
took 3.9 s. One 4 s after took 25 s, probably because that loaded machine was still sending the batch.
`test_a_lone_question_does_not_wait_behind_a_burst_of_its_own_flow` shows it.

**What is left** is K95 of the list for 0.5.0. Two such programs still share a turn while both are busy, or while the batch keeps sending, and so may one that meets a batch of varied settings.
Different keys part them. `test_two_programs_with_the_same_library_key_and_settings_take_turns` is expected to fail. Its two
clients differ only in their connections, as a batch's own queries do, so no rule can part them and not those.

**Cost.** One program can have four turns, and its queries keep their order only within each.

**Finding the process.** We built that for Linux: look a new connection up in `/proc/net/tcp`, and its socket among the open files. It named the right process. But it took 45 ms of CPU beside 10 connections, 57 beside 900 and 92 beside 3,000, on a busy machine, and though it searched only the client's own files.
Connections that come together can share a search. A batch that keeps connecting can't, and that is the case that is left. A whole query takes a few milliseconds, so this would make [bursts late](a-burst-ends-late.md) again. It was not kept.
