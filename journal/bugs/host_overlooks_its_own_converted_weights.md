# A host overlooked its own converted weights

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `host_overlooks_its_own_converted_weights`.

**How it showed.** Once Hugging Face's cache was cleared, a host downloaded and converted its model again, or failed if the hub was down.

**Cause.** A converted file is named by its sources' paths and times, so it was found only through them.

**Fix.** Hearthnet's own folder is searched by digest first, as other programs' are. Naming files by digest would have missed those of earlier releases.

**Cost.** Each file there is hashed once. The embedding model is still fetched and converted again, since its tokenizer is only in the hub's cache.

**Test.** `test_converted_weights_are_used_though_their_sources_are_gone_or_fetched_anew` fails without the fix. In the script, nothing is downloaded, and there is one copy.
