# Nodes that are set up together get two operators

Status: fixed

The script is `nodes_started_together_get_two_operators`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** In 2 of 200 pairs, a relay and a host that were set up at once in one home got different operator keys. That gives a person two
votes, and two places in a query.

**Cause.** Each found no default key, and the later write replaced the earlier.

**Fix.** A new key is put in place with a hard link, which fails if the name is taken, and everyone reads what is there. On a file system without hard
links a small window stays between a look and a rename.

**Test.** `test_nodes_that_are_set_up_together_get_one_operator`, which runs one set-up in the middle of the other.
