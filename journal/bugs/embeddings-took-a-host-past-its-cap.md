# Embeddings took a host past its memory cap

Status: fixed

We found it by running `memory_cap_is_not_a_cap` again, the script of an earlier release's bug. It came with [telling runs by embeddings](../alike-tokens.md).

**How it showed.** The median host held just over 0.95 GB, which is the script's limit. It had held 0.90.

**Cause.** Each model's 13 MB table was joined from a list of pieces, which the allocator could keep beside it. One load of two took 28 MB.

**Fix.** The table is filled in place, with the same bytes. The script holds at 0.94 GB, which is little room, and the tables are not counted against `--memory-gb`.

**Test.** `tests/models/llama/test_embeddings.py::test_a_models_table_is_never_held_twice_while_it_is_read`. Without the fix its peak is twice the table.
