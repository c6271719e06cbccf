# A missing folder or a huge number ended in a traceback

Status: fixed

Found by an independent tester, a model, on 0.7.0.

**How it showed.** `upgrade` with a missing `--dir` ended in a traceback. So did huge numbers for `invite --quota`, `shrink` and `create --set`.

**Cause.** `upgrade` asked who owns the folder before anything had read it. The numbers had no upper bound, and a message holds only 64 bits.

**Fix.** `upgrade` first checks that the folder exists. Every option that takes a count, and every whole parameter of a network, must be under 2^63. That includes the lab's seeds.

**Test.** `tests/cli/test_odd_arguments.py`
