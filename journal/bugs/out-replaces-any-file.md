# `--out` replaced any file, even a key

Status: fixed

A model found it in [the sweep of commands](commands-confirm-their-effects.md).

**How it showed.** `network share --out node.key` said "Wrote node.key", and the key was gone. A shell's completion makes `--out newcomer.card` an
easy slip. And `network create` run twice put a second network in the first one's file without a word.

**Cause.** The file was replaced unread.

**Fix.** `create`, `share` and `invite` replace only a join file or an empty one, and say so if it was another network's. We did not refuse that
too, because a founder who has forgotten a card rightly runs `create` again, and any node that has joined can write the file anew.

**Test.** `test_out_replaces_only_a_join_file_and_says_if_that_was_another_networks`.

**Cost.** A damaged join file must be deleted by hand.

**Pipes and devices.** A later tester, a model, read that the check passed over anything but a plain file, so that a pipe or a device would be replaced
by one. It was so for a pipe. No file that Hearthnet writes now takes the place of such a thing. The test is `test_out_replaces_no_pipe`.
