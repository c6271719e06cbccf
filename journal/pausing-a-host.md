# Pausing a host

**Problem.** A volunteer who wanted their GPU for a game had to stop the host, and start it again by hand. Only fixed `hours` gave a rest.

That rest was nearly what a pause needs, so there is one mechanism, `host/rests.py`, with three reasons: a pause, the hours and the day's data. Reading it for a pause showed two costs that hours had always had:

- It cut its links as soon as its own answers ended. Hearings that it had taken were lost, and their users waited for other jurors.
- It told no one. Gateways went on choosing it, as a host and as a juror, until its doors had called it and the ledger had withdrawn it.

## The order

| Order | Trouble |
|---|---|
| Leave the roster, then finish | In a small network, leaving can close it, and so fail the answers that were being finished |
| Finish, then cut (0.4.0) | The two costs above |
| **Decline, finish answers, leave, finish hearings, cut** | While its answers end, gateways still ask it and are declined, which costs each a round trip |

Answers get `drain_seconds`, and another host then continues them. A model's only host has no such deputy, so it waits for each answer's own deadline.
A pause that would close a club is not refused, as `leave` is. It is the owner's machine, and they could stop the process anyway.

The turn is one task, which a change of mind cancels where it stands. The old loop slept inside its drain, so it would have ignored `resume` for a minute.

## Asking for it

A pause is a file in the node's folder, and not in `state/`, so it outlasts a restart and a restored backup of the state. The host looks every 5 s.
The command also posts to the host, so as not to wait for that, and returns only when the host says that its memory is free.

The page has no script, so its button is a form. Two things had to change:

- A browser repeats a password unasked, so one had opened only a page that changes nothing. It now opens the button too, and the check of `Origin` keeps other sites' forms out.
- Under `Referrer-Policy: no-referrer`, a browser gives a form's origin as `null`, which is also what a sandboxed frame gives. So this page has `same-origin`.

A host that starts paused still loads and tests its model once, since its application states its speed.
