# A failed start made a private gateway public

Status: fixed

Found by an independent tester, a model, with the script `failed_start_makes_a_private_gateway_public`. A reviewer, also a model, saw that `--disk-gb 0` was lost.

**How it showed.** A gateway had `cache = "private"`. A start with `--cache public` failed on a taken port, and the next plain start published its system prompt. The reverse happened too: a failed start
forgot `--disk-gb 0`, `--gpu-layers 0`, `--listen`, `--no-private-addresses` and an emptied list.

**Cause.** A list of names said which settings restrict, and any true value of those was saved early. But whether a change restricts depends on its direction.

**Fix.** `node/strictness.py` gives every setting a rule for the stricter of two values. That is saved before dialling, and the new value once the node runs. A test fails if a setting has no rule.

Some pairs have no order: two lists of entries, two proxies, or hours that overlap in part. Keeping the old would lose a restriction that was just given, and the common part may be empty or
can't be written. So the new wins there. For `threads` and `memory_gb`, 0 means that the node chooses, and any number counts as stricter, as it did before.

Settings that a file has already are no longer written again.

**Tests.** `test_a_failed_start_keeps_the_stricter_of_each_setting`, of whose 16 cases 13 fail on 0.5.0. The script and its control hold.
