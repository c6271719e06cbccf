# Ollama's own client took a cut stream for a whole one

Status: fixed

Found by an independent tester, a model, with the script `ollama_shows_a_cut_stream_as_complete`.

**How it showed.** The gateway was killed, and `ollama run` exited 0 with a quarter of the answer.

**Cause.** That client ignores both a missing final chunk and a missing `done`. It fails only on a line that is no JSON, and each of our writes ended with a whole line.

**Fix.** Each line but the last is sent with the first byte of the next, which is a space. A cut stream then ends in a line that can't be parsed.

| Option | Why not |
|---|---|
| The next line's `{`, as the tester proposed | Hand-written clients that parse each chunk alone would fail on every stream. JSON parsers skip a space |
| Only for clients that name themselves as Go's | Any client that reads lines in this way has the fault |

**Cost.** A client that splits each chunk into lines without buffering, and keeps blank ones that aren't empty, must now trim them.

**Test.** `test_a_stream_ends_between_two_lines_only_when_it_is_whole`, which fails on 0.5.0. The script and its control hold with Ollama's own client, 0.24.0.

**The first millisecond.** A later tester cut 450 streams, and that client still passed two that had only their headers. Those now leave with the first line, by a private switch of aiohttp's.
`test_a_stream_that_is_cut_before_its_first_line_has_no_status` failed before.
