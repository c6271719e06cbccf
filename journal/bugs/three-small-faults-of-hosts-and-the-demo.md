# Three small faults of hosts and the demo

Status: fixed

They are part of K101, and came from the [leads](leads-not-followed.md) that models left. None has a script.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| The self-test's process ran on for 10 s after its host had ended | Nothing told it | It ends when a pipe from its parent closes | `test_the_self_test_ends_with_its_host` |
| A read-only `config.toml` stopped a host that was given no model | It had to save the name of the network's only one | That is saved if it can be. What the owner sets must still be saved | `test_a_host_that_was_given_no_model_saves_the_only_one_if_it_can` |
| The demo was said to speak of three shares where it sends two | The lead was wrong: 0.5.0 says two. But a gateway with six entries sends a short request as three | The demo names no number, and says that any two rebuild the prompt | None, as only words changed |

**Cost.** A host that could not save its model needs one in `config.toml` once its network has two.
