# A refusal and the gateway's condition named different causes

Status: fixed

A model found these on real processes. [The table](commands-confirm-their-effects.md#outages) has every outage that was tried.

**How it showed.**
- With all hosts dead, the page said that the network was closed until three returned, and the refusal said only "Try again shortly".
- With six of seven relays frozen, a refusal said "Check this machine's network connection" while the seventh answered. The gateway had yet to
  dial that one.
- In a halt only `status --network` named `recover`, and the guide's `recover apply *.signed` named files that no step makes. A network
  without a model was told that members can invite more.

**Cause.** The refusal for a model without hosts came before the look at closure. And a gateway without a link can't know whose fault that is,
which its condition admitted and its refusal did not.

**Fix.** The first refusal keeps its code, `no_verified_host`, and adds the closure. The second names both possibilities. Every halt's remedy names
the recovery, a missing model's names the vote, and the guide says what to call the copies.

**Tests.** `test_a_refusal_and_the_condition_agree`, for twelve outages, `test_a_halt_names_the_recovery` and
`test_a_network_without_a_model_names_the_vote`.

**A later look.** With one relay of seven left, a refusal said after 8 s that other relays answer, and after 16 s that this machine's connection might be down.
The gateway dials other relays only briefly, and forgot what it had learnt when it hung up. It now remembers for a minute, or until it finds none, and the refusal
and the condition both say so. The test is `test_the_users_connection_is_not_blamed_once_a_relay_has_answered`. For the first seconds, before any other relay
is dialled, both causes are still named. Dialling sooner would show the gateway's address to more relays at each short drop.
