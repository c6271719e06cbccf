# A slow batch lost one stream to its own newest queries

Status: fixed

A lead of a tester, a model, who saw two queries refused near half of their deadline. It has no script.

**How it showed.** In a batch of over 32 whose answers end seconds apart, new queries went first, so the others waited longer.

**Cause.** [A query that comes alone](programs_with_the_guides_settings_share_one_queue.md) is taken for another program's. In a slow batch each comes alone.

**Fix.** Not if it comes within a second of the first ending since the last arrival. It then replaces that query.

**Cost.** Another program's question that comes in just that second waits its turn. That [caught follow-up questions](follow_up_question_waits_behind_a_whole_burst.md) far more often than we had thought.

**Test.** `test_a_slow_batch_of_workers_is_served_in_order`.
