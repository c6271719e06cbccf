# A short link's relay saw each start of a gateway

Status: fixed

Script: `short_links_relay_sees_each_start_and_reads`. Found by an independent tester, a model. 0.5.0 has it.

**How it showed.** With `--join` and a short link left in its command, a gateway dialled the sender's relay at each start. Seconds later, that person's host read the prompts of three gateways in four.

**Cause.** A link was fetched again whether or not it was needed.

**Fix.** A gateway that has used a link first asks its own entries, and dials the link's relay only if they give no lease. Never dialling it again would strand a gateway that needs a newer checkpoint.

**Cost.** In a halt, such a start takes up to 9 s longer.

**Limit.** The first use must show that relay the address, unless `proxy` is set. Barring its owner from reading is [what failed for standbys](standbys-see-an-address-and-read.md), and that known issue covers it.

**Test.** `test_a_gateway_dials_a_used_links_relay_only_if_its_own_give_no_lease` failed before. The script holds.
