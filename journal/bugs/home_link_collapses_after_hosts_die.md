# A home link stayed full long after hosts had died

Status: fixed

Found by a random scenario, seed 810134, which broke `service_returns` and `completions`.

**How it showed.** Twenty-four of 40 hosts restarted under long answers and an agent's load, on an uplink of 142 KB a
second. Queries were refused as `uplink_full` for up to 30 s after the heal.

**Cause.** Each broken answer is uploaded twice, to the next host and to a juror. The link had too little to spare for
that, since each of an agent's steps uploaded its whole context to every kept juror. [Six jurors](../a-lead-of-six.md)
made it worse.

**Fix.** A run with a lead of two kept every promise, which pointed to the hearings. Kept jurors are now sent only what
is new, as hosts are. A case also waits 3 s after a reopening, and withdraws hearings that have become needless. The
scenario, unchanged, keeps every promise.

**Test.** `test_kept_jurors_are_sent_only_what_is_new_unless_they_have_forgotten_the_rest`.

**Cost.** A juror keeps a kept conversation's text for 20 minutes, within 32 MiB. It already kept its cache.
