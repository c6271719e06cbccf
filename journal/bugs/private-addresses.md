# Nodes dialled any address that a relay listed

Status: partly fixed

Half of K34, a limit that the threat model stated. It has no script.

**How it showed.** A relay could list `127.0.0.1:22`, or a router's address, and every node that chose it would connect
there from inside its own firewall and send a handshake's first 50 bytes.

**Cause.** Networks on one machine or one LAN must work, so no address was refused.

**Fix.** `net/scope.py`. If every founding relay's address is public, a node dials only public addresses. The test is made
after the name is looked up, on the very addresses that are then dialled, so neither a name nor an odd spelling gets round
it. The genesis decides, because it is the one thing that the user chose and no relay can change. A rule in the ledger would
not do: it can't look names up.

**Test.** `tests/net/test_scope.py`, where `test_a_name_leads_a_proxy_to_no_private_address` is expected to fail.

**Cost.** In a public network, a relay whose name gives a private address on your own LAN is not used from there, unless it
is a founder's, which lifts the limit on that machine.

**What is left.** A proxy looks names up itself, so behind one only numeric addresses are refused, and only if some
founder's is numeric too. Looking names up beside the proxy would show which network is used. There is also no limit while
none of the founders' names has an address, since refusing then would stop a private network whose founders have gone.
