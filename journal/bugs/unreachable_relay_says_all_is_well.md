# A relay that no one could reach said that all was well

Status: fixed

**Script:** `unreachable_relay_says_all_is_well`. Found by an independent tester, a model, whose part was the operator's
tools.

**How it showed.** A listed relay restarted under an address that no longer led to it. It said "Listed, and relaying", and
`/health` gave 200.

**Cause.** Reach was checked only at the start, and only for a new address.

**Fix.** Any link that comes in proves a relay reachable. One that has had none since it started, or for ten minutes, asks a
peer every two seconds to dial its listed address. After eight requests in vain it reports `unreachable`, and `/health`
gives 503, until a link comes in. It goes on voting over the links that it dialled.

Our first plan was to run the start's check on a timer. That takes other relays' word, and opens a second link under the
relay's id, which displaces the first at the far end. Here nothing is answered but by a dial, so no liar can raise the alarm
while an honest peer has its turn.

**Test.** `test_a_relay_knows_whether_its_listed_address_leads_to_it` and
`test_a_relay_learns_that_its_port_has_closed_since_it_started` in `tests/relay/test_addresses.py`.

**Cost.** One handshake in ten minutes for a relay that no one else dials. A link from the relay's own network counts too,
so a port that is open only there can pass.
