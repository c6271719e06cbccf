# SmolLM3 built in

## The problem

The best built-in model had 2B weights, and couldn't think. SmolLM3-3B was the largest that could be downloaded. Figures are single runs on a crowded Xeon.

## Its traps

| Trap | What we do |
|---|---|
| `</code>` is an added token. Our converter made all such tokens controls, which have no text, so it would have vanished from answers | Only those that the publisher marks special are. The other built-in files have no others, so their digests stay |
| The template cuts `/think` out of a system prompt wherever it stands, so "app/thinking" became "apping", and turned thinking on | A switch counts only as a word of its own |
| It lays out tools, but has no field for calls. So it failed [our trial](own-forms-of-call.md), and tools were explained in our words | Such a template lays out the tools, and gets calls and results as text |

With our words it was right on 3 of 6 tool tasks: it made up two results, one after a right call, refused to read a file, and wouldn't name Hamlet's author. With its own layout it is right on 4, and made up none. It still calls a tool for Hamlet,
and after a second result it repeats the call without its tags. Marking results with `<tool_response>` changed neither. We kept it, so that a result can't pass for the user's words.
These are the tasks of the comparison, so its score on calls is not from fresh ones.

## The context

Reading 16,384 tokens takes four cores about 12 minutes, half of it in attention, and 32,768 would take 36 (computed). A calibration reads that twice. So the context is 16,384, all of which was checked.

**Its calibration was cut.** It has 136 answers where the default is 256: eight short rounds, and one after a full context. The round after a quarter of it, and the trial of cheaper weights, were left out.
The rounds were run apart, and their evidence was then given to `calibrate`.

| Worst | Margin | Spread | Mean spread |
|---|---|---|---|
| 128 short answers | 0.46 | 0.51 | 0.121 |
| 8 after 16,064 tokens | 0.10 | 0.30 | 0.102 |

## Beside Granite

`experiments/real_models/compare.py` has 24 tasks that a model wrote for this. SmolLM3 got 15 right, and Granite 3.3 11. That is too few to be sure of, but it was behind on no kind.
The checks are strict: both lost marks for a sentence where one word was asked for, and Granite one for a sum that ran past 220 tokens.

## On a network

A build other than the calibration's, without repacked weights, used 38% of the tolerance in its self-test. On the network, five hosts had one thread each. They served 161 s after the start.

| Client | Job | Seconds | Result |
|---|---|---|---|
| aider 0.86, thinking off | Mend a wrong `median` | 130 | It applied the edit, and our assertions passed |
| OpenAI's | A call that was not required | 59 | Right, and passed by three jurors |
| | The answer from its result | 9 | Right, with 192 of 249 tokens cached |
| Anthropic's | A thought, with a budget of 40 tokens | 80 | A thinking block, passed by jurors. But cut off in mid-sentence, the model reasoned on in its answer |

## Templates that `calibrate` refuses

Jurors use the same template as hosts, so no audit finds its faults. `calibrate` now renders one chat, and refuses a template that can't hold it, changes its text, varies, or ends an answer with none of the
model's end tokens. Of the templates in llama.cpp's source, the first three refuse only those that are for speech or translation, or demand fields that no API has. We lack their vocabularies, so the fourth
is untried on them. It would wrongly refuse a model that writes an end token which its template leaves out.

## Four calibrations at once

Each worker had 56 threads on 26 cores: 26 of llama.cpp's, 26 that numpy's BLAS starts, and a few of ours. llama.cpp's also spin at each barrier. When other programs took 40% of four cores, our own long
round moved 1% in six minutes. Workers now get one BLAS thread, and OpenMP spins 1,000 times before it sleeps.

Four calibrations of a tiny model, on the same five cores, then took 37 s. Before, they were a fifth through their long rounds after 130 s, and put the rest at over seven minutes.
We didn't time the two settings apart, or what less spinning costs one calibration on an idle machine.
