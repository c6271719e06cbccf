# A modified gateway can starve light ones

Status: open

This is part of K21, known from the threat model.

**How it shows.** A gateway that marks all its queries as a light user's fills every stream with long answers, and
others are refused.

**Cause.** Hosts interrupt heavy users for light ones by a tier that the gateway states itself. Nothing that leaves a
gateway may name it, so a host can't count its queries. Entries limit an address's rate, but few queries fill a network
if each is long.

**What we considered.** We built no fix. Entries could state the tier from an address's open circuits, but it would be a
relay's unchecked word, users behind one address would share it, and more addresses defeat it. Anonymous tokens would
work, but need an issuer and a new primitive. Interrupting the longest stream for any newcomer would cost honest long
answers a further reader each time.

**Test.** `test_light_users_are_served_beside_a_modified_gateway_that_claims_to_be_light`, which is expected to fail.
With an unmodified gateway it passes.
