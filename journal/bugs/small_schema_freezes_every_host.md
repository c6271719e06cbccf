# A small schema stopped the model of every host that it reached

Status: fixed

Script: `small_schema_freezes_every_host`. An independent tester, a model, found it.

**How it showed.** A 2 KB schema that requires a long key, whose value is the schema again, stopped six of six hosts for up to
23 s, and took them to 1.65 GB with `memory_gb = 0.5`.

**Cause.** For each mask, llguidance worked out and tokenized all the text that the grammar left no choice about. Only
compiling had a limit.

**Fix.** Forcing is off, since every token is sampled anyway. That cured the script's schema, but not the class. We then ran
hostile schemas for 8,000 random tokens on SmolLM2's vocabulary:

| Schema | With forcing off | With the limits below |
|---|---|---|
| An ordinary array of objects | 0.2 ms a token | |
| The script's, with a key of 20,000 characters | 0.1 ms a token, 14 MB | |
| 300 recursive options that all begin alike | 212 ms a token by the 85th, and rising | Given up after 1.1 s |
| A pattern with exponentially many states | 50,000 states in 14 tokens | Given up after 496 tokens, 29 MB |
| A string of 50,000 characters | 74 MB | Finished, 60 MB |

So a grammar also has a reserve of 1 s of CPU, which each token tops up by 6 ms on that vocabulary, and 50,000 lexer states in
place of 250,000. Jurors allow three times the time, and give no grade past that.

**What failed.** The lower limit on states alone broke the honest long string after 2,325 tokens, since every mask leaves
states for tokens that weren't taken. Now a full matcher is replaced by a new one, which is led through the text so far.

**Tests.** The three on forced text, slow tokens and states in `tests/models/llama/test_grammar.py`.

**Cost and what is left.** Masks change, so hosts and jurors must be of one release. A hostile stream can still take its 6 ms
a token, and about 30 MB that `memory_gb` doesn't count. An answer that uses up its reserve breaks off, and each host that is
asked to continue it spends a reserve too. On six real hosts, a request with 40 recursive options ran to its deadline.
Another user's 45 queries all completed meanwhile, the slowest in 3.2 s, and no host passed its memory.
