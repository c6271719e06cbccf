# Gateways on Windows and macOS

## Windows' event loop

**Problem.** A gateway allows 8,192 open queries. On Windows it ran on Python's selector loop, because our listener watches its socket, and `select` there takes only
512 sockets. One more ends the loop with `ValueError`.

**Options.** `winloop` is a port of uvloop, and one more native dependency that we could only try under Wine. Python's default loop there uses completion ports and has no such limit.
It only lacks `add_reader`. So `CompletionListener` awaits one connection, and then takes the waiting ones in a batch. The loop's own server was no choice, since it closes
its socket at the first failed accept.

**Tried** under Wine 8, with conda-forge's Python 3.11, against a test network on Linux, all on two cores. I first sent 700 queries at once, and the old loop served them: that build's limit is higher than 512.

| 8,192 queries at once | Outcome |
|---|---|
| Selector loop | The gateway exited with 1, and no query was answered |
| Completion ports | 1,557 completed and 6,635 were refused as `overloaded`, in 33 s. The next was served, and Ctrl-C stopped it cleanly |

Wine 8 needs a stand-in for `ProcessPrng`, which Rust's library calls. Nothing has run on Windows itself.

## Wheels for macOS 13

The pinned `google-re2` has wheels only from macOS 15. It is pinned because the stand-in's budget counts a compiled pattern's size, on which jurors must agree.
The release before it has wheels for macOS 13, and gave the same size and match for each of 6,000 random patterns, Unicode classes and case folding among them. So Macs get that one.
Other systems keep theirs, so that nothing changes for released networks.

`uv pip compile --only-binary :all:` now resolves for macOS 13 on both kinds of processor, and for x86-64 Windows. ARM Windows lacks `chia-rs`. Nothing has run on macOS.
