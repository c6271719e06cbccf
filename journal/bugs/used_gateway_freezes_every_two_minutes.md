# A used gateway froze every two minutes

Status: fixed

Script: `used_gateway_freezes_every_two_minutes`. Found by an independent tester, a model. No release had it.

**How it showed.** After 550 chats of 201 messages, a gateway stood still for 1.0 to 1.4 s, and queries ended up to 1.13 s late.

**Cause.** Its regular collection of garbage looked at each record of readers, and at each of that record's sets.

**Fix.** Records are hidden from the collector, and equal sets are one object.

**Test.** `test_records_give_the_garbage_collector_few_objects_to_look_at` counted 15,201 objects before, and now under 100.

**Script.** In one run the pause was 0.27 s, and none of 750 queries was late. No tester has tried the fix. In a large network fewer sets are equal, and we did not measure that.
