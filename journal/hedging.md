# One rule for hedging

A query's first token has one due time, which the gateway works out alone. [The manual](../docs/routing.md#hedges) has the rule.
