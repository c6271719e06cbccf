# The formats of 0.8

**Problem.** The fixes after 0.7.0 change masks, the ledger's rules and what doors are told. Each change of a format costs every volunteer an upgrade. So
all of that work shares one set of numbers, raised before it began: link 8, store 11 and transcript rules 8. [The rules of 0.5](formats-of-0-5.md#rules)
still hold.

One flipped bit turns 11 into 3, 9, 10 or 15, and never into 1, the format without checksums.

## Who changes what

| Work | On the wire | Stored |
|---|---|---|
| [Deleting complaints](deleting-complaints.md) | An `Onion` always has a share, and `tolerates` goes up to 2 | Nothing |
