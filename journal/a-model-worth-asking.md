# A model worth asking

## The problem

Both built-in models had 8,192 tokens of context. In Granite's tokens, the first turn of Codex CLI 0.182 has 8,800, and that of
Claude Code 2.1 has 11,800, or 19,400 without its tool search. A founder could add a better model, but a 1.7B one had not
finished a round of calibration after 22 minutes on two threads, and a voted model served nothing because jurors lacked its file.

Figures are single runs on virtual cores of a busy AMD EPYC.

## Which model

| Tried | |
|---|---|
| Qwen3 1.7B and 4B, Qwen2.5 1.5B, and the publishers' GGUF files of Granite 3.3 and SmolLM2 | Could not be downloaded, so not tested |
| Granite 3.1 1B-A400M | Available, and about five times as cheap (computed). Not tried with agents, as it is the weaker |
| **Granite 3.3 2B, from IBM's checkpoint** | Trained on tool calls, and to 131,072 tokens |

Hosts convert the checkpoint, so they fetch 5.1 GB for 1.5 GB of weights. The context is 32,768, since every host must have room for one: 2.7 GB.

| Tokens a second on four cores | Reading | One stream | 16 streams |
|---|---|---|---|
| Q8_0 | 50 | 13 | 43 |
| **Q4_0** | 80 | 20 | 72 |

The `gguf` package can't write K-quants, and llama.cpp's quantizer is not known to give the same bytes on every CPU. What 4 bits
cost in quality was not measured.

Our first guess at the pre-tokenizer, `refact`, gave sensible answers, but other tokens than the publisher's tokenizer. `gpt-2`
gives the same 47,886 tokens for 200 KB of text. Granite's template never writes a call, so it gets the [common form](own-forms-of-call.md).

Its tolerances come from 256 answers, after documents of at most 8,192 tokens. A whole context would have taken hours.

| After a document of | None | 512 | 2,048 | 8,192 |
|---|---|---|---|---|
| Worst mean spread | 0.076 | 0.068 | 0.071 | 0.051 |

Between builds for AVX-512 and AVX2 the spread stayed at 0.05 to 0.06 through 7,000 tokens. So rounding doesn't seem to grow with depth, but
that is not shown for the whole context. On fresh prompts, 96 of 96 answers passed between those builds, in both directions. The worst used 94% of the
margin's tolerance, which is close, and 65% of the mean spread's. Q2_K weights are caught in 16 of 16 answers.

## Agents on it

Six relays and five hosts, each with one to three cores. The agent is told which tool to call, to read a file. Calibration had not ended, so
the spread's tolerances were 0.3 and 0.13, where 1.14 and 0.114 were then measured.

| Agent | Prompt | The turn | What happened |
|---|---|---|---|
| Claude Code, `--bare` | 989 | 3 minutes | Three jurors passed its call, and the file was read. The model then wouldn't repeat the "password" in it |
| Codex CLI | 8,800 | 12 minutes | Three jurors passed its call. Codex refused a needless argument, and the model made up the file's text |
| The same session, told to call again | 9,000 | Stopped after 14 minutes | It moved between hosts, which were also reading the next row's prompt |
| Claude Code | 11,805 | Stopped after 34 minutes | A host answered after 15. Its jurors got through about 8,000 tokens |
| Codex CLI, with short instructions | 1,200 | 3 minutes | The model made no call, and made up a result |
| The same, told to begin with `<tool_call>` | 1,300 | 45 s | The command ran, and the answer was right |

Told of a window of 32,768, Claude Code tries to compact at every step, even at 1,000 tokens. A host that reads under 16 tokens a second
cuts its slices to 8 tokens, which is slower still.

## Judging another model

Jurors are drawn by lot from all members, whatever they host. If members chose, colluders would all choose one model and own its juries. So a
member must load a second model, and in a network of under 46 members, every model.

| Default | |
|---|---|
| Fetch nothing unasked | Every vote needs most members to act, and those who hurry are the colluders |
| Fetch without limit, as before | Founders can fill a volunteer's disk, and with it the node's store |
| **Up to 20 GB, leaving 1 GB free** | Two 8B models at 8 bits |

A member that lacks the disk or memory [abstains](a-true-memory-cap.md), and keeps its seat. So a low limit costs availability: the model is refused
until enough jurors have it. A host whose `weights` named a folder never fetched at all.

`Model` can't gain a size, so the hub is asked for it. That size also spares hashing all of LM Studio's library. Matching by name would miss
renamed files. Ollama's layout is from its source. LM Studio is closed, so its pointer file and `downloadsFolder` are from programs that read them.

## Calibrating in minutes

A short round of Granite took 190 to 290 s of one core, and the round after 8,192 tokens took 2,990 s, about a fifth of it in answering. By default half
of the cores did all that, in one process. On a shared machine, five self-tests of three threads each had not ended after two minutes, as each thread
spins while another is off its core. Single-threaded processes lost only their share.

So short rounds run side by side, as many as cores and memory allow. The two documents get all threads in turn, and eight answers of 32 tokens each. The
third document went. Fewer short answers would be the next saving, but one round in 16 set Granite's worst spread, 0.76 against 0.42. The changes were not timed apart.

**The goal of 10 minutes for a 1.7B model on eight cores is missed.** These are single runs on SmolLM2-1.7B-Instruct, converted from its checkpoint to Q8_0 and then to Q4_K_M.
The cores are virtual, and the rest of the 32 were busy. An idle machine is untried.

| Cores | The machine's load | Short rounds | Documents | Whole | Minutes of CPU |
|---|---|---|---|---|---|
| 8 | 20, then 50 | 5:40 | Stopped at 62%, after 9:30 | | |
| **8** | 10 to 27 | 5:54 | 4:30 | **11:29** | 79 |
| 5 | 25 to 47 | 7:13 | 6:32 | 15:01 | 66 |
| 5, with three savings | 18 to 33 | 7:13 | 7:47 | 16:30 | 75 |

The savings (`experiments/leaner_calibration.patch`) drop the rounds between two imitations, let all streams step together, and reuse a document to the token. We had computed about 5% for each. The machine's
own changes are larger than that, so no gain was shown, and they were left out. That run's margin tolerance was also 5.5, where the others gave 2.4 and 2.7: it rests on one worst token.

The time is in llama.cpp's products. One core reads a token in 22 ms at Q4_K_M, and 33 ms in the 8-bit copy that imitates a GPU. `--answers 144` would spare eight cores the second wave of short rounds,
which gives about nine minutes (computed). It is not the default, since fewer answers give tighter tolerances, which an honest host is likelier to exceed.
