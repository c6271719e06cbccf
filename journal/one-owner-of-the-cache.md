*Where memory is short, its keeping of all that a sliding window has passed is [replaced](memory-that-fits.md#windows).*

# One owner of the cache

This replaces the shelves of [the cache in the pool](the-cache-in-the-pool.md), and the tree of [one scheduler](one-scheduler.md).

## The problem

Two things evicted. The scheduler kept a tree of blocks' names, and trimmed it by value. llama.cpp's pool kept sequences, and dropped the oldest whenever it ran out of
cells or of sequences. So on a real model a quote could count on blocks that were gone, and a copy in main memory was quoted as if it cost nothing. The stand-in had no second
tier at all, so no simulation could say what one is worth. And a text could not be pinned, since the pool would drop it by age.

Sharing had made it worse. To hide a hit, a prompt borrowed blocks under new names, was stored whole, and kept its turn for the time that it had saved.

## The design

The cache names every sequence and every copy, and counts their blocks. A backend has six orders: read, cut, copy, save, restore and keep.

- **A list in place of the tree.** Each context has a name for each of its blocks, and contexts that share cells have the same names. Counting names gives the room in use.
  Nothing is split or re-parented, so the limits on depth and on empty nodes went too.
- **Only pins are shared,** and a prompt tries only the two that it names. A pin's rank alone decides whether it is on the device, in main memory or gone. Placing pins by use would be faster
  for the few that overflow, but a stranger could then read a user's use off a quote.
- **Room is the scheduler's business.** Whether a prompt fits beside the streams was decided on the model's thread, where no quote could see it.
- **A wrong belief costs a reading, and never a wrong answer.** The model's thread runs behind the cache, and a pool can be lost at any moment. So the pool keeps each sequence's true length,
  an order that can't be carried out leaves it shorter, and a task reads on from there.

| To keep streams from outgrowing the pool | |
|---|---|
| The pool evicts, as before | Two owners |
| The model's thread calls the cache under a lock | The host's loop could wait for it |
| Each stream asks for every block | A wake-up for each 64 tokens of each stream |
| **256 tokens are kept ahead of each, renewed at every event. If the pool fills all the same, it asks once** | Streams wait for one turn of the host's loop |

## Models that can't go back

llama.cpp reuses the cells that a sliding window has passed, so each sequence used to say from where it could go on. Its source shows that it reuses only a cell that *one* sequence has.
So each sequence now has a twin, and such a model is like any other: an edit in mid-chat hits, also from main memory. That costs half of llama.cpp's 256 sequences, and no cells.

A recurrent model really can't go back. Its twin is its state at one checkpoint, 16 tokens before the prompt's end. Its contexts are evicted, saved and restored whole.

## An audit that doesn't fit

Once a waiting job can lose its cells and get them back, a stream can be made a waiting job. So the newest stream [pauses for an audit](bugs/an-audit-ends-streams.md), if it will be back within 4 s.
A host with main memory therefore keeps no context free for audits, which on a small card was a third of the pool.

Our first version let the paused stream run again as soon as it was alone, and so paused it 53 times for one audit. A prompt now leaves an audit the room that it has been given.

## What it cost

We expected much less code. The tree, the shelves, the borrowing and the feigned delays went, and pins, the second tier for both engines and the pause took their place: about as many lines.

When streams need the pins' cells, those give way as if no stream shared them. That cuts more than is needed, but [the least cut showed which pin was in use](bugs/cut-pins-show-which-is-in-use.md).

## A crash on software Vulkan

Mesa 22.3's software driver crashes after some orders of passes. We blamed the trial pass by which a pool learns whether its model can go back, and giving that an output did end one crash. But another
came without it: on the tests' sliding-window model, slices of 64, 64, 192, 64, 128, 64, 64 and 103 tokens, with an output only at the end. Both crash a bare context of 0.4.0 too. Slices are sized by time, so it comes and goes.

The crash is a null pointer in the driver's own thread. With the same build of llama.cpp, those slices run to their end on Mesa 26.2.3, and so do the 15 tests of next turns, branches, edits and packing.
Hosts don't meet it, since llama.cpp passes over a software device unless `GGML_VK_VISIBLE_DEVICES` names it. So test the GPU path on a recent Mesa, with that variable set to 0.
