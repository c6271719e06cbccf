# /health said 200 while queries were refused

Status: fixed

A model saw this in [the sweep of outages](commands-confirm-their-effects.md#outages), and left it. It has no script.

**How it showed.** 3 s after all hosts had died a query was refused, while `/health`, `status` and the page said that all was well. In simulation it
also showed with one relay of seven left, for as long as the lease ran.

**Cause.** The condition went by the ledger alone, which learns of an outage later than a query does.

**Fix.** When a query is refused for an outage that the ledger doesn't show, and none has completed since it arrived, the gateway's condition is that
refusal. It ends with the next completed answer, or after 10 s. The first sweep feared that a gateway would stay unready until someone asked again,
and the 10 s answer that. No query is refused because of it. A lack of jurors for held answers alone doesn't count, since plain queries are served.

On real processes we killed or froze relays and hosts in seven ways, and looked four times in the first 45 s of each. `/health` gave 503 after every refused
query, and 200 after every served one.

**Tests.** `test_a_gateway_is_not_ready_while_it_refuses_queries_in_an_outages_first_seconds`, and the two after it.

**Cost.** After a short outage, an idle gateway says for up to 10 s that it isn't ready. One that is asked nothing still learns of an outage only from the ledger.
