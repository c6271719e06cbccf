# A batch whose `max_tokens` varies had its oldest queries refused

Status: fixed

Script: `batch_with_varied_max_tokens_is_refused`. Found by an independent tester, a model, who was asked to break the gateway's latest fixes.

**How it showed.** A steady batch, alone on a calm network, asked for another length each time. Some of its new queries went first, and its oldest were refused.

**Cause.** [Programs are told apart by their settings](programs_with_the_guides_settings_share_one_queue.md), and a sender's first three sets each get a turn. Each such query freed its turn as it ended, and the next
to arrive took it. So three streams went to new queries, and all others shared one turn.

**Fix.** While any query of a sender is in the shared turn, its new sets of settings go there too. The three turns then run out, and the batch goes in order.

**Cost.** A second program with the same key and library, which begins beside such a batch, waits behind it, as in 0.3.0. It used to get a turn by luck.

**Test.** `tests/gateway/api/test_programs.py::test_a_steady_batch_whose_settings_vary_is_served_in_order`.
