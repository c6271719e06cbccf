# Prompts with long examples are refused after new entries

Status: open

Found by an independent tester, a model, with the script `examples_are_refused_after_new_entries`.

**How it shows.** With every node up, each new prompt with an application's long example gets `no_entry`, if the new entries' operators have just read it. 0.5.0 has it too.

**Cause.** It looks like an edit of an imported chat. No fix was tried.

**Test.** `test_a_new_prompt_is_served_once_recent_readers_of_its_examples_are_the_entries` is expected to fail.
