# Fields inside messages were dropped with their meaning

Status: fixed

Script: `fields_that_change_the_prompt_are_ignored`. Found by an independent tester, a model, whose part was clients and APIs.

**How it showed.** A namespace's description, a format's description beside its schema's, `clear_at` and a result's `status: "failed"`
each gave a 200 and an unchanged prompt. A failed call read as a success.

**Cause.** [The first rule](../what-the-api-accepts.md) was strict about parameters and dropped any unknown key of a message, so each
field that the APIs added there was lost in silence.

**Fix.** Every message, part, block, call, namespace and tool choice now ends in the same `finish` as the body. Tables list what clients
send back and no model reads. The four are honoured, and so is a `refusal` beside a content, which was lost too. A namespace's description
goes once, before its first callable tool's: on each of 512 tools it would let a small request grow without bound.

The stand-in refuses these by name, since its released answers ignored them.

**Test.** `tests/gateway/api/test_inner_fields.py` puts an unknown field in every object of three full requests, walks the official
clients' types, and sends back what those clients return. Tool loops of LangChain, LiteLLM, pydantic-ai and `llm` were run once, outside the suite.
Codex CLI was not run: its fields were taken from public source and transcripts.

**Cost.** A client that keeps notes of its own on messages, under a name that the tables lack, is refused until it removes them. Codex CLI
describes its namespaces, so it now needs a real model.
