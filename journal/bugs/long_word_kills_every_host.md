# One long word kills every host that it reaches

Status: fixed

An independent tester, a model, found it with `long_word_kills_every_host`. 0.3.0 has it too.

**How it showed.** A prompt with 70,000 unbroken letters, for a model with Devstral's pre-tokenizer, ended its host with SIGSEGV. The gateway carried it on, and with a client's two retries 8 of 8 hosts died.

**Cause.** A backtrace has 78,000 frames, nearly all of `std::regex`'s executor. llama.cpp splits text into words with it unless it has its own code for that pattern, and GCC's recurses for each character of a match. We measured about 70 pre-tokenizers on 16 kinds of run: half take 320 bytes of stack a character, none takes more, and the rest don't recurse. A thread had 16 MB.

**Fix.** `Vocabulary.tokenize`, through which hosts, jurors and grammars all go, gives a text of over 1 KB a thread with 1,024 bytes of stack for each of its bytes. The size follows the rendered text, since a template's escapes can make that longer than the request. Gateways count without llama.cpp. No text is cut, so no token changes: five texts had the same tokens either way in 20 real vocabularies.

**Test.** `test_a_run_of_any_length_is_tokenized` in `tests/models/llama/test_long_runs.py`. The script now gets 400 `context_length_exceeded`, and no host dies. With a vocabulary in which the word fits, a tool call for it was held, checked by jurors and released.

**Cost.** A stack takes memory only as far as it is used, and until its thread ends. One word of 1 MiB takes 1.5 s and 0.4 GB, outside `memory_gb`, where prose takes 0.8 s and 0.08 GB. A query and an audit can each do so at once. A context of 8,192 admits an eighth of that.

A system that refuses such a stack gets the largest that it allows, so no ordinary prompt is refused for it. There a word can still be too long: Windows allows under 256 MB. Only GCC's library on x86 Linux was run.

**Not taken.** Cutting runs changes the tokens of prompts that worked. Refusing them would refuse what half of the pre-tokenizers read well. [Four are too slow](long_run_stalls_a_tokenizer.md) for such runs even with the stack.
