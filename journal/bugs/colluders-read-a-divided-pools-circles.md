# With several models, colluders are in over 81% of circles

Status: partly fixed

[One pool](../one-pool.md) now judges every model. But a reader needs the weights, so this stays for a model that over a seventh of members lack:
`test_members_who_lack_the_model_put_colluders_in_no_more_circles`. The rest of this page tells of commit `25a1af8b`.

A tester, a model, computed this with the real pass rule, before 0.5.0.

**How it shows.** By day, colluders who are 15% of the members read 84 to 98% of conversations with tools, where the target is 81%. If they have gathered in a model's pool, they read 96% to all of that model's.

**Cause.** The lead allows for [colluders who have filled one pool](colluders-fill-one-models-pool.md), so 10 to 19 jurors read a call, and not six or seven.

**Fix.** [Two models no longer divide the members](../two-models-one-pool.md), which gives 75 to 79%. Nor does [any model that three quarters of members hold](../models-that-most-hold.md). It is open for one that many lack, and that page says why.

**Test.** `test_with_several_models_colluders_are_in_at_most_81_percent_of_circles_by_day`, which is expected to fail with four models that members have no room for.

What is open here is K33 of the list for 0.5.0. Two fixes were built, and taken out:

- Refusing such a model's held answers [let colluders stop them](../models-that-most-hold.md#against-040-and-why-we-dont-refuse) by abstaining.
- Taking colluders to be 15% of the pool, and no more, cut the passes from 19 to 6, and their reading from 97% to 69% (`experiments/audits/pools.py`, 200 members, four models).
  But 1 forgery in 882 then passed, and 1 in 26 once they had gathered, where 1 in 25,000 is allowed.
