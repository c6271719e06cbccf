# The formats of 0.7

**Problem.** 0.7.0 changes recoveries, pools, requests, masks and a gateway's record of its readers. Each change of a format costs every volunteer an
upgrade on the same day. So all of that work shares one set of numbers, raised before it began: link 7, store 10 and transcript rules 7.
[The rules of 0.5](formats-of-0-5.md#rules) still hold.

There is no store format 9, since one flipped bit would turn it into 1, the format without checksums. One flipped bit turns 10 into 2, 8, 11 or 14.
The first two have checksums, and `application_id` shows that the others are damage.

## Who changes what

| Work | On the wire | Stored |
|---|---|---|
| [Dates](the-day-of-a-prompt.md) and [thoughts](a-models-own-thoughts.md) | `Request.day` and `Message.thought` | A listed text keeps its name, which covers neither. A newly calibrated model's marks are an entry in `Model.features` |
| [Sampling defaults](sampling-defaults.md) | Nothing, since gateways fill them in | Another entry in a newly calibrated model's `features` |
| [Counted witnesses](counted-witnesses.md) | `Recovery` gains `witnesses` and `empty_hosts`, `Inquiry` the named hosts, and `Testimony` `blank`. `Recover` loses `stale` | The same fields in a stored recovery, signed only if used. Ids after a waiver's date. `proven` is new, and `given` is no longer read |
| [Two sides](two-sides.md) | A short link ends with its sender's operator, which may be missing | A gateway's `sides/` and `used` replace `conversations/`, and its store gains `gateway/silent since` |
| [One pool](one-pool.md) | `Abstain` names up to 64 models, and a transaction may have 9 KiB. `Averaged` and `RosterImage` gain `highest` | `Epoch.jurors` is read as the union of its lists. `daily_peaks` keeps a week, and `models_asked` is retired. `highest` starts from the stored peak |
| [Masks](masks.md) | `Request.any_arguments` is gone. Under rules 7, a mask holds only a schema's shape, and a number may break off | Nothing |
| [Private networks](private-networks.md) | The cell `PROOF`, the message 9, the order `Privacy` and the transaction `AddKey`. An outlook's digest of the models covers the gate. Links and join files gain `secret` | The changes `Gate` and `KeyHeld`, which names a relay, and `RosterImage.gate`. A genesis may have version 2. A folder gains `secrets` |
| [Logprobs](logprobs.md) | `Request.logprobs`, and `Token.odds`, which frames carry only if they are asked for. Such an answer ends at 800 KB | Nothing |
| [Masks](masks.md) | `Request.any_arguments` is gone. Under rules 7, a mask holds only a schema's shape and no pattern, a number may break off, and a request that quotes an argument's closing tag has only the common form of call | Nothing |
| [Slots by load](slots-by-load.md) | A later turn has `Placement.drawn` too | The change `Dealt`, and `Listing.moving`. A slot's moment to move follows from the epoch |
| [Upgrades by vote](upgrades-by-vote.md) | The order `UpgradeTo`, the transaction `Prepared` and the change `Upgrade`. A refused handshake names the relay's release, and `Outlook.models` covers upgrades | `Node.prepared`, `Account.prepared` and `RosterImage.upgrade`. A folder gains `programs` and `release` |
| [Blocks in pieces](blocks-in-pieces.md) | `Proposal` has a `Parcel` in place of its block, and `Piece` is new. A request's third and later shares come from the same, general code | Nothing |
| [The roster at ten times](the-roster-at-ten-times.md) | `Heads.packed`, `Handovers.ahead`, deflated `Parts`, and numbers in `Inquiry.heard`. `AVOID` names only changes | A block's changes may hold `Grown`, a short form of a widening |
| [Volunteers who stay](volunteers-who-stay.md) | The transaction `OnlyJudge` | `Node.only_judges` |
| [Audits with experts](audits-with-experts.md) and [SmolLM3](smollm3.md) | Under rules 7, a template's switch counts only as a word, and one without a field for calls may lay out tools | A newly calibrated model's `limits` are an entry in its `features` |
| [Complaints at doors](complaints-at-doors.md) | An `Onion` with nothing `sealed` is a complaint, and `tolerates` goes up to 3. Fault 10 is gone | Nothing |
