# A text's holders learn who fetched it, and when

Status: partly fixed

K41. It has no script. 0.5.0's threat model listed it.

**How it shows.** A host that lacks a prompt's listed text asks a holder. On a quiet network, an operator who runs that holder and the user's entry can match the two moments, and so learns the user's text.
The request was signed, so they learned the query's host too.

**Fix.** A request has only a proof of the text's key. Holders ration each text, and no longer each member, so whoever has a text can use up its ration. Its readers then get it padded from their gateways.
Among eight hosts or fewer no one fetches a prompt's text, since an entry's operator would nearly always be asked.

**What is left.** In a larger network, holders still see the moment. The host can't leave out the entries' operators without being told who they are, which would name the gateway.
The gateway could upload the text whenever such an operator is a holder. But that operator would then see uploads for just the few texts that it holds, so we didn't build it.

**Tried.** We let no host fetch a prompt's text. Holders then saw nothing. But each of five prompts at hosts without the text uploaded 16,674 bytes in place of 348, so its entry alone saw that it had a listed text, and of which size.
Eight other tests of borrowed texts and keys failed too. That leak needs no holder, so we took it out.

**Tests.** In `tests/routing/test_text_keys.py`, `test_a_request_for_a_text_does_not_name_its_asker`. `test_no_host_but_its_reader_learns_when_a_prompt_has_a_listed_text` is expected to fail among 16 hosts.
