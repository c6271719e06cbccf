# Movers keep their seats

**Problem.** A host changed its model by leaving, waiting four epochs to be unlisted, and joining as pending. For all that time it was no juror. Three
bugs had that root: most hosts moving closed the network, which then unlisted no one; pending movers held silent seats on each other's juries; and
hosts of a retired model were withdrawn.

| Option | Why not |
|---|---|
| Let a closed network take the new model | It reopens, but is closed for 40 minutes first, and then verifies the movers with no challenge. |
| Mark pending movers, and leave them out of juries | The jury shrinks as they move, until the rest are verified with no challenge for want of one. |
| **A mover keeps its standing and its seat, and takes no queries** | Chosen. |

A juror loads whichever models it is drawn for, so what it serves never mattered to its seat. `Node` gains two fields. `moving` names the next model
while old answers can still be judged, and the ledger itself makes the change at an epoch's turn. `untried` then holds until the challenge is passed.
The host only joins, as at any start, so its side lost a branch.

**What failed.** We began with one field for both stages. A host could then change to a model, start another change, turn back, and serve a model
whose challenge it had never taken. Clearing the old passes was also too little, since anyone can submit a signed finding again. A pass now names the
model as its case.

**Cost.** A member can stay a juror without ever serving, by never taking its challenge. It could already do so by declining every query. A mover is
not probed, and can't be suspended for silence, but is still dropped for its old answers.
