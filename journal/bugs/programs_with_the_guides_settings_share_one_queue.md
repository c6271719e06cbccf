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
| A process | Exact, but on Linux it means searching every process's open files for each connection, and it fails for other accounts, containers and proxies. Not tried |
| A sender and its settings | A batch whose settings vary would get a turn for each query |
| **The same, for three sets of settings at a time** | The sender's others share a fourth turn |

**Fix.** The last. Settings are the model, limit, temperature, schema, tools and system prompt.

**Test.** `tests/gateway/api/test_programs.py`.

**What is left.** Two programs with the same library, key and settings still share a turn, and so may one that meets a batch of varied settings.
Different keys part them. `test_two_programs_with_the_same_library_key_and_settings_take_turns` is expected to fail.

**Cost.** One program can have four turns, and its queries keep their order only within each.
