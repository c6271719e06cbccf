# Hosts that returned from a holiday were barred

Status: fixed

Script: `hosts_back_from_a_holiday_are_barred`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** Two of six hosts were off for eight days, and their owners' relays stayed on. The user's line dropped for ten seconds. When the hosts returned, tool calls were refused for a week.

**Cause.** A roster forgets an absent host, so its operator's relay seemed a free spare entry, and the drop dialled it.

**Fix.** Under twenty jurors, [every relay's operator is presumed to have a host](../giving-up-an-entry.md#spare-entries-in-a-small-network), unless all members are present and none runs a relay.

**Cost.** Such a network's gateways have no spare entries or scouts, even if some relay's operator really has no host.

**Test.** `test_hosts_that_return_from_a_holiday_read_again`.
