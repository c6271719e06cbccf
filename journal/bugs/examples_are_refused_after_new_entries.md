# Prompts with long examples are refused after new entries

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

Found by an independent tester, a model, with the script `examples_are_refused_after_new_entries`.

**How it shows.** With every node up, each new prompt with an application's long example gets `no_entry`, if the new entries' operators have just read it. 0.5.0 has it too.

**Cause.** It looks like an edit of an imported chat.

**Tried.** We kept recent readers off such a prompt only while standbys are in use. The test below then passed. But an edit of an imported chat went through a new entry whose host had read it seconds before,
which `test_an_edit_of_an_imported_chat_goes_through_no_new_entry_that_has_just_read_it` now guards. A gateway is sent the same prompts in both cases, so we kept the refusal. It lasts 75 minutes at most.
No count of uses tells the two apart either, since a chat can be edited as often as an example is used.

**Test.** `test_a_new_prompt_is_served_once_recent_readers_of_its_examples_are_the_entries` is expected to fail.
