# Embeddings on the user's own machine

**Problem.** LangChain could not index a folder through a gateway, though the same code ran on Ollama and llama-server. Sending the work to hosts would show them
every document, and would need a second kind of audit, for vectors. The usual models have tens of millions of weights, so any machine can run one.

**Decision.** The gateway runs all-MiniLM-L6-v2 itself, in llama.cpp, on one thread that takes a pass of up to 512 tokens from each request in turn.

## Options

| Choice | Tried | Outcome |
|---|---|---|
| Engine | ONNX Runtime, which needs no compiler | The publisher's ONNX file couldn't be fetched, only another person's export. It would also be a second engine to keep. Not timed |
| | llama.cpp, from the publisher's checkpoint | Chosen. The converter is 20 lines |
| Tokenizer | The publisher's `tokenizer.json`, through `tokenizers` | Chosen, so that accents and Hangul are split as in the reference |
| Long texts | Cut at 256 tokens, as sentence-transformers does | Rejected: OpenAI's API has no way to say that half of a text was dropped. The model has 512 positions, and llama-server reads that many too |

Tokens a second of CPU, on one thread of a busy AMD EPYC, as the best of three passes:

| Weights | 1 text of 16 | 16 of 16 | 1 of 500 | Largest error against 32 bits |
|---|---|---|---|---|
| 32 bits | 1,300 | 2,000 | 1,610 | 0.00004 |
| **16 bits** | 1,460 | 2,200 | 1,590 | 0.0002 |
| 8 bits | 1,600 | 2,410 | 1,720 | 0.006 |
| 16 bits, without flash attention | 870 | 1,100 | 710 | 0.0001 |

Eight bits gain a tenth, for forty times the error. I had guessed that full passes would lose to small ones, since attention covers the whole pass. With flash attention,
4 to 32 texts a pass are within 6% of each other.

## Beside llama-server

Seconds through HTTP, with the same weights, one thread each, in three alternating runs on a crowded machine. The texts are random stretches of the GPL.

| Requests | Gateway | llama-server |
|---|---|---|
| 100 of one text of 10 words | 1.42, 1.35, 1.35 | 1.20, 1.25, 1.34 |
| One of 256 such texts | 1.95, 1.97, 2.07 | 2.14, 2.12, 2.01 |
| One of 12 texts of 330 words | 2.92, 2.83, 2.97 | 3.04, 2.99, 3.03 |

So a single short text takes about 1 ms longer, and batches are level. On 30 texts of 3 to 330 words, the least cosine with sentence-transformers' vectors, read to 512 tokens, was 0.999997.
Beside a batch of 2,048, a chat's median went from 11 to 12 ms, and the worst of 30 from 23 to 115 ms, with the whole network on two cores.

## Left

A gateway that is stopped during the first download waits for it. Tokenizing a body of 4 MB holds other embeddings up for 0.5 s. There is one model, for English.
