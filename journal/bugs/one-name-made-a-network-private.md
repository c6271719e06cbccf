# One founder's name made a network private for good

Status: fixed

K52. A tester, a model, found it by reading. It has no script.

**How it showed.** If only one founder's name could be looked up at a node's first start, it decided for good whether private addresses are dialled. And under the local NAT64 prefix,
only an address's last four bytes were checked.

**Cause.** Failed look-ups counted for nothing, and the result was saved. A prefix of 48, 56 or 64 bits puts the IPv4 address elsewhere.

**Fix.** The decision is saved only if the failed names could not overturn it. Otherwise it holds until the next start. Deciding anew at every start would let the names' owners change it later.
Every place where a prefix may put the address must now be public.

**Tests.** In `tests/net/test_private_addresses.py`, `test_one_founders_name_decides_nothing_and_the_others_do_at_the_next_start`, and three new cases of `test_each_kind_of_private_address_is_known`. All fail on 0.5.0.

**What was left.** One name still decided for that run, so that a LAN whose other founders have left could be joined. The two cases give the same look-ups.

**Fixed in 0.8.0.** Names open private addresses only if the failed ones could not overturn that, which `test_one_founders_name_opens_no_private_address_even_for_one_run` shows. We had tried that and taken it out, since a node on a LAN
with one of four founders' names left reached no relay. It now needs `--private-addresses`, which its refusal names.

Behind a proxy, only the proxy knows where a name leads. Looking it up here would show the name server which relays are used, and the proxy might get another answer anyway. The threat model says so.
