# A deep schema with few commas stopped the gateway for over a second

Status: fixed

Found by an independent tester, a model, whose part was load, size, connections and memory.

**How it showed.** One request of 944 KB had a tool whose schema held 8,000 lists, each 58 deep. Other queries ended up to 1.1 s late, and streams paused for 1.3 s, in four rounds of four. With 300 more commas in the message, none did.

**Cause.** A body was parsed on the event loop if it had under 1 MiB and under 8,192 commas. Nested values need no commas.

**Fix.** Opening brackets count too. That costs two more scans of each body under 1 MiB.

**Test.** `tests/gateway/api/test_delivery.py::test_a_deep_schema_with_few_commas_is_parsed_off_the_loop`
