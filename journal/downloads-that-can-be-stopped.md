# Downloads that can be stopped

**Problem.** 0.5.0 left the route, the token, retries and partial files to the hub's client, on threads that nothing could stop.

| Option | For | Against |
|---|---|---|
| Run the client in a child process, with an environment of our own (not built) | It can be killed at any instant | It still can't resume: four stops cost 1.07 GB for a file of 0.27. Xet would still read the proxy by its own rules. Hashing and the self-test would need another way to stop |
| Delete the client's parts before each download | A few lines | A host that is never up for a whole download never gets its model |
| Fetch the bytes into the client's cache, and have it link them | It resumes: 0.27 GB in the same case. One check stops every stage | One connection a file. It relies on the cache's layout, and on five functions that the client doesn't export at its top level |

**Choice.** The third. `hub_cache.py` writes one part for each blob, under the client's own lock. `hub_access.py` chooses the route and the token. Long work calls `stop_if_unwanted` between steps: each 256 KiB of a download, each tensor, and five times a second while it waits for a lock or the self-test.

Hosts still take their proxy from the environment as other programs do, since relays see their addresses anyway.

**Not measured.** The speed against Xet on the real hub. With empty caches, both the embedding model and `smollm2-135m` came whole through a mirror of the hub.
