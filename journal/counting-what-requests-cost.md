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

**A limit.** The default deadline follows from the prompt, which an unread body doesn't show. Such a body waits for 60% of the deadline that a text of a quarter its size would have.
A body that is nearly all a PDF's drawings, or blanks, can so wait past the deadline that it proves to have. A stated deadline always holds.
