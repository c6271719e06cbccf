*Its erasure code for two shares is replaced by [one for any number](blocks-in-pieces.md#the-code).*

# Other people's machines

## The erasure code

zfec is GPL, and has no wheel for ARM Linux. Microseconds to make the third share, and to rebuild from the first and third, best of five:

| Package | zfec | `reed-solomon-leopard` | Tables and integer XOR |
|---|---|---|---|
| 2 KB | 1.3, 1.5 | 1.6, 328 | 2.5, 3.3 |
| 16 KB | 6.6, 6.9 | 5.6, 342 | 15, 16 |
| 512 KB | 206, 201 | 246, 1,127 | 491, 567 |

Leopard makes all 14 spare shares in that time, but pays 0.3 ms for each rebuild. With a threshold of two, Reed-Solomon is one
`bytes.translate` and one XOR, so we wrote those 40 lines. They are 2.4 times slower than zfec, which is 20 µs a usual query.

## Windows and ARM

All that differs on Windows is in `node/system.py`. Type-checking for that platform passed, and I took that for enough. Running it under
Wine then showed that a failed lock doesn't always raise `PermissionError`. Under QEMU every query failed, because the emulated kernel
gives four bytes of `TCP_INFO`. Wine 8 needed Python 3.11, and a stand-in for one system call that Rust's library uses. `cryptography`
has no wheels for Intel Macs after 48, so those get 48, on which the tests of links and shares pass.

## A short link

A link held the genesis and a checkpoint: over 4,000 characters, of keys that don't compress.

| Option | Why not |
|---|---|
| The network's id and several relays | The newcomer follows hand-overs from the genesis, so a relay that holds an old committee's keys can show it a false ledger. A checkpoint exists to prevent that. |
| The checkpoint's hash | Relays keep only the last two snapshots, so the link would last minutes. |
| A majority of several relays | Their checkpoints are at different heights, so there is nothing exact to compare. |
| **The id, and the sender's own relays** | Chosen. They are trusted exactly as the sender is. 134 characters. |

The price is that the link works only while that relay is up, and someone without a relay still gets the long one.

## A host's hours

A host that only declined queries would still judge and follow the ledger, which is not rest. Ending the process would take its page away.
So its links are cut beneath it, and it sees what a sleeping laptop sees. No protocol code knows of hours. The cap is on a day's bytes and
not on their rate, because a throttled link makes users wait.

## Smaller things

- A closing terminal can send SIGHUP twice, and a second signal meant "stop at once". Only SIGINT and SIGTERM do now.
- `leave` writes a file, since a process id means nothing in another container.
- A second copy of a folder needs no new message: only the node's key can replace its sealing key on the roster.
- The founder guide gave four head counts, because `status` counted jurors more cautiously than a gateway does, and said "lacks" beside
  "Ready". What only endangers tool calls is now advice.
- A relay that offers a second address can't be dialled back there, since that would let anyone aim a relay at a third machine. It dials
  itself instead, which doesn't test a firewall. `status --network` from elsewhere does.
