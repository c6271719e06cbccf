# One schema killed every host that ran with an unlimited stack

Status: fixed

A tester, which is a model, found it with `one_schema_kills_hosts_with_unlimited_stack`. It came with [compiling off the loop](tokenizing-holds-the-event-loop.md), and was never released.

**How it showed.** Under `ulimit -s unlimited`, a schema of 8 KB with 650 nested arrays killed 6 hosts of 6 in five seconds, as the gateway tried one after another.

**Cause.** A grammar is tried on a stack of 4 MB, half of a main thread's. Hosts now compile on other threads, and with no limit glibc gives those 2 MB. The model's thread, which may compile a grammar again, had the same fault.

**Fix.** Both kinds of thread get 16 MB, whatever the system's default. That is address space, and takes memory only if it is used. The test is
`test_a_grammar_that_passed_its_trial_compiles_where_threads_have_small_stacks` in `tests/models/llama/test_preparing.py`.

**What failed.** Our first version was a function that returned a started thread. The model's thread ends unless its owner already holds it, so engines hung. It is now a kind of thread.
