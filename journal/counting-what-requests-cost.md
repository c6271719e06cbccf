# Counting what requests cost

**Problem.** A gateway counted queries, and not what they take. [Large bodies killed it](bugs/large_requests_take_all_memory.md), and [idle connections stopped it](bugs/refused_clients_keep_every_socket.md).
The aim was a gateway with 1 GB and 1,024 files that survives any 2,000 requests at once, and serves another program meanwhile.

**Choice.** Each request holds a part of one room (`gateway/api/room.py`), from its head to its last byte.

| Cost | Rule | Why not the other way |
|---|---|---|
| A body | It waits unread. A program gets at most half of what others leave, as in a switch's shared buffer | Refusing at once would lose a batch's documents. A fixed share for each program bounds nothing, since API keys are free |
| An answer | It is counted as it comes. Past the limit, the heaviest program's newest request is refused | Reserving `max_tokens` takes 33 MB for a request that states none, so 13 could run at once |
| A socket | Past the places, the program that has most loses its newest request. Idle connections are closed only for one that waits | Closing after each reply costs every small request a connection |

Before a body is read, a program is known only by its sender and its size. So a question passes its own sender's documents.

**What went wrong on the way.** The load was 2,000 requests of 13 kinds, each at its largest, from a client that writes all before it reads.

- aiohttp reads over half a megabyte of a body that nobody has asked for. A connection now reads 32 KiB until its handler asks.
- Reading refused bodies to their end kept the other program in the kernel's queue for 29 s. They now take turns, and are cut off when files are short.
- While the reader's thread worked, the loop waited Python's 5 ms after each system call. That interval is now 0.2 ms.
- We dated a silent connection by the kernel. One that had waited to be accepted was so closed before its first read, and 118 requests had no reply.
- Freed memory stayed with the process. A fixed threshold for `mmap` gave back half of it, but would slow every large buffer. The gateway now trims its heap once, after a flood.
- A tester, a model, broke the first version twice. Embeddings took room for their vectors only once they were let in, and so shut every other program's large bodies out. They now wait for it, and a program that has an eighth of the heaviest one's bytes may pass
  the soft limit. And a chunked body counted as the largest from its first byte, so eight small slow ones blocked a ninth. It now reserves only past 32 KiB.

## Results

The gateway had 1 GB, 1,024 files and a core, and the other 13 nodes and the load shared three. Deadlines were 30 s. It lived through every run, and no request ended late. Each row is one run, and the gateway began with 78 MB.

| 2,000 at once | Answered | Named errors | Peak, MB | Afterwards | Another program: median, s | Its slowest |
|---|---|---|---|---|---|---|
| Documents of 500 KB | 737 | 1,263 | 229 | 105 | 0.03 | 3.7 |
| Chats of 32,767 messages | 27 | 1,973 | 227 | 145 | 0.03 | 1.3 |
| 16 choices of 500 KB, and lists of 128 prompts | 9 | 1,991 | 260 | 116 | 0.02 | 7.0 |
| Lists of 128 answers of 8,000 tokens with 20 logprobs | 0 | 2,000 | 228 | 203 | 0.08 | 3.3 |
| All 13 kinds | 27 | 1,973 | 329 | 223 | 0.18 | 7.2 |

So [two aims are missed](bugs/a-flood-of-large-requests-still-slows-others.md): a second for every question, and memory back within 100 MB.

**Turns of the loop.** `test_turns_of_the_loop.py` counts the calls in each. In processor time, on busy cores, most kinds take under 20 ms. A chat of 32,767 messages takes 100 ms at the gateway, over half of it in the stand-in's tokenizer, and a schema of 230,000 lists takes 60.
Parsing 1.3 million empty lists keeps the interpreter for 0.2 s, though in the reader's thread, which no count of calls shows. The aim is 50 ms.

**Small requests.** Before and after the first commit, three alternating runs each, on busy cores:

| Prompt | Whole answer, ms, before | After | The front's processor time, ms, before | After |
|---|---|---|---|---|
| 200 B | 10.7 to 11.7 | 9.9 to 12.2 | 1.4 to 1.7 | 1.6 to 1.7 |
| 12 KB | 34 to 36 | 29 to 39 | 2.3 to 2.6 | 2.5 to 2.7 |
| 100 KB | 92 to 119 | 97 to 131 | 3.1 to 3.5 | 3.3 to 3.4 |

That is about 0.1 ms more for each request, within the noise.

**A limit.** The default deadline follows from the prompt, which an unread body doesn't show. Such a body waits for 60% of the deadline that a text of a quarter its size would have.
A body that is nearly all a PDF's drawings, or blanks, can so wait past the deadline that it proves to have. A stated deadline always holds.
