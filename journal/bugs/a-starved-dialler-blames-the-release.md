# A node that was short of CPU blamed its relays' release

Status: fixed

It has no script. We saw it in [the run on 640 hosts](large-runs-were-not-repeated.md), whose load fell 6 s behind.

**How it showed.** Gateways logged that the relays hang up "as those of an older release do", and advised an upgrade. Every node ran the same code.

**Cause.** Any hang-up during a handshake was put down to [an older release](upgraded_relay_blames_its_connection.md). But a relay also hangs up on a
dialler that says nothing for 5 to 6 s, and a starved dialler can take that long between connecting and writing. We read this from the code, and did not trace the run.

**Fix.** Only a hang-up within 5 s of the dial names a cause. We first thought of remembering that some link had once opened. That would hide
the relay that was left out of an upgrade, and scouts dial relays that they have never met.

**Cost.** An older relay behind a proxy that takes over 5 s to connect is reported as unreachable, with no word of its release.

**Second reading.** On real processes a relay of 0.1.0 was still named as an older release. A current one, behind a forward that held the dialler's first bytes for 8 s, was not.

**Test.** `tests/net/test_sockets.py::test_a_relay_that_tired_of_waiting_for_our_handshake_is_not_taken_for_an_older_release`.
