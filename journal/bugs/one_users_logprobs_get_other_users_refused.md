# One user's logprobs filled slow relays, and others were refused

Status: fixed

**How it showed.** A tester, a model, found it. With seven relays of 1 Mbit/s, one user's 96 requests with 20 logprobs had 12 to 23% of a light user's queries refused. The batch lost 12 to 14 as `no_relays`, and blamed honest hosts 51 to 96 times.

**Cause.** Entries limit an address by its shares, so all of its wide answers were let in. The full relays then refused everyone's new paths.

**Fix.** The gateway [limits the width of its open answers](../room-on-the-way-back.md), and so backs off before relays refuse anyone. The batch now completes in 180 s, with no host blamed, and so do all 180 of the light user's queries.

**Cost.** A modified gateway can still fill relays, as it [can hosts](modified_gateway_starves_light_ones.md).

**Test.** `tests/gateway/test_downlink.py`.
