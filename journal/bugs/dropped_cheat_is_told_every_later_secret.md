# A dropped cheat's relay was told every later secret

Status: fixed

A tester, a model, whose part was the ledger, found it with the script `dropped_cheat_is_told_every_later_secret`.

**How it showed.** A jury dropped a host whose owner also ran a relay, and the founders then voted for `private`. That person's `network share` gave a link with the new secret, and a stranger got answers with it.

**Cause.** A ban bars the operator, but drops only its hosts. Whether a node may hold the secret went by its own standing.

**Options.** Unlisting the relay at the ban could halt a small ledger, on a jury's word. Telling founders to `expel` first is only a warning.

**Fix.** Each vote for `private` marks the relays of barred operators, listed or not, and no marked node is told a secret or may make one. It keeps its seat, and is still an entry, which needs only the public key. Marking at the vote, and not at the ban, also covers bans of earlier releases.

**Cost.** A key is good once over a third of the seats hold its secret, and such a seat never does. Those are cheats' seats, which the design keeps under a third.

**Test.** `test_a_dropped_cheats_relay_is_told_no_later_secret`.

**What the fix broke.** A second tester, a model, showed with `last_founder_with_a_dropped_host_locks_everyone_out` that a lone founder whose host was dropped could then make no secret, so her vote shut everyone out. Where every founder is barred, their relays are now spared:
they could vote for a public network anyway. `test_a_barred_founders_relay_may_make_a_secret_only_if_no_other_founder_can` shows it.
