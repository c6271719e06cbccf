# A damaged embedding model gave wrong vectors

Status: fixed

Found by an independent tester, a model, with the script `damaged_embedding_model_gives_wrong_vectors`.

**How it showed.** After one block of the converted file changed, vectors had a cosine of 0.85 with the true ones, and status 200.

**Cause.** It was the only model that was loaded unchecked.

**Fix.** The digests of the converted file and of the tokenizer are pinned. A file that differs is made or fetched again, and if it still differs the request is refused. My first version mended a download
even where the gateway's `proxy` forbids downloads, which would have shown the user's address.

**Cost.** The first embedding after a start reads about 180 MB more.

**Test.** `test_a_damaged_copy_is_made_again`, which fails on 0.5.0. The script and its control hold.
