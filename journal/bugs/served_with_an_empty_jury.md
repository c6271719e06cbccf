# Hosts with no jury were served

Status: fixed

Script: `served_with_an_empty_jury`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** One person ran four hosts, and the five others stopped. 60 of 60 queries were served, all wrongly, while `status` said that the
network lacked jurors.

**Cause.** The refusal counted hosts in the pool, and a jury leaves out the accused's operator. An audit with no jurors ended undecided, which barred
nobody.

**Fix.** Gateways skip a host whose own jury's voters are short of its quorum, for every query, by [one rule](../one-rule-for-serving.md) that
`status` and `leave` ask too.

**Test.** `test_a_host_whose_own_jury_cannot_convict_it_is_not_served`, `test_a_gateway_sends_nothing_to_hosts_that_have_no_jury`, and the property
test beside the first.

**Cost.** An operator who runs nearly all of a network's hosts gets no queries while under three others are present.
