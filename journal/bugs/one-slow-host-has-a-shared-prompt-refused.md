# One slow downlink has a shared system prompt refused

Status: open

Found by an independent tester, a model, on real processes of 0.7.0. It left no script, and nobody has run it on 0.8.0.

**How it shows.** Eight gateways send one system prompt of 100 KB with `cache` set to `public`, eight times a second in all, to 14 hosts of the profile `fast`. The first host to get it has a downlink of 5 Mbit/s. Over half are refused as `overloaded`, as on 0.6.0.

**Cause.** Not traced. Those prompts come to 6.4 Mbit/s, which is more than that host can take. So one guess is that they all go on being sent to it, whole.

**To try.** Build the case in the simulator, and read the refused queries' traces. It has no test until then.
