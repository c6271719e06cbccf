# A model's own thoughts

Both faults were found by a tester, a model, on tiny models with templates like published ones. No model that was
trained on other marks has been run.

## Marks

**Problem.** Only `<think>` counted. Gemma 4's and Mistral's thoughts were shown as the answer, and `calibrate` said
nothing (the script `thought_in_other_tags_is_shown_as_the_answer`).

**Choice.** `calibrate` has the template write a turn with and without a thought, and records what the thought adds. The
grammar and the budget use those marks. The one renderer that hosts, jurors and gateways share turns them into `<think>`
tags, so the hold-back, the router and the four APIs know no others. A `</think>` inside such a thought gets a space.

| Option | Why not |
|---|---|
| A list of known tags | The next model is served wrongly in silence |
| Give the marks' tokens the text `<think>` | Gemma 4's opening is a token and a word |
| Hand the marks to every reader of an answer | The hold-back would need rules for each, and the router knows no model |
| Any text that a thought adds, wherever it stands | Our first finder. It cut tags in two, such as `][THINK]`. The second took gpt-oss's `analysis` channel for marks, and would have begun each answer with `<\|channel\|>final` |

So the marks must look like tags, stand just where an answer's text would begin, and hold no end token. A model that shows
signs of thinking and has no such marks is refused.

| Of the 82 templates in llama.cpp's source | Count |
|---|---|
| `<think>`, or no sign of thoughts | 62 |
| Own marks found: Gemma 4, Ministral 3 Reasoning and Seed-OSS | 3 |
| Refused: gpt-oss, Solar Open, Command R7B, Apriel, MiniMax M3 and others | 17 |

Their vocabularies were not at hand, so each tag in a template counted as a token. Some of the 17 could be served with
more work. A model that an earlier release calibrated keeps its record, so [hosts refuse
it](bugs/older-records-have-no-marks.md) if it has other marks.

## Inside a tool loop

**Problem.** Gateways dropped every earlier thought, "as chat templates do". But Qwen3's, GLM's and MiniMax's drop only
those before the user's last message, and their models were trained on the rest (the script
`thoughts_are_dropped_inside_a_tool_loop`).

**Choice.** A message has a `thought`. A gateway sends it only beside a call, and only until the user speaks again, so
hosts read no more than a model can use. Conversations and listed texts are known by the other fields. Otherwise dropping
a thought would lose a conversation its host, its cache and its circle.

The template gets it under each usual name. If it shows none, the thought goes in the turn's text between the marks, as
Granite and SmolLM3 expect. Of the 35 templates that think and are served, 28 now show it once. The other seven, such as
QwQ's and DeepSeek R1's, strip every thought themselves, and are left to.

- Gemma 4's template keeps a call's thought, but its calls are written as plain turns here, from which it strips
  thoughts. For such a template, the marks are hidden while it runs.
- Anthropic's clients can ask that thoughts are not displayed. A call's thought then travels in the block's `signature`,
  which those clients send back.
- A stored Response keeps its thought if that led to a call.

## What a tester tried

A tester, a model, sent empty, huge and wrongly typed thoughts in three APIs, to running networks of 0.6.0 and of this design.
None crashed a gateway. A thought that is too long for a request, or wrongly typed in a Response or an Anthropic block, now gets a 400 where
it was ignored. A tiny model with `[THINK]` that 0.6.0 had calibrated now stops its hosts at their start, with the remedy.
