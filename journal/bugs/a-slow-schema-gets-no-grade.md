# A schema that is too slow to compile gets no grade

Status: open

This is K10, a known issue of 0.3.0. It has no script.

**How it shows.** Honest hosts refuse such a schema. A cheat can answer it with anything, and jurors, who can't compile it
either, give no grade. So that answer never convicts it. A held answer is not released, and an audit that is drawn
leaves the host on probation at that gateway.

**Cause.** The limit is on CPU time, which differs between machines. A juror that failed whatever it couldn't compile would
convict faster honest hosts.

**What was tried.**

- *Giving jurors three times as long.* It was built, and taken out for compiling. It only moves the edge, and a juror's event
  loop would stand for over 5 s. It stays for following a grammar, which is on the model's thread.
- *Grading the fingerprints without the grammar.* This was worked through, not built. Without the grammar a juror can't tell
  which tokens were forced, and forced text is just where honest machines differ most. So it could only doubt, and a cheat that
  runs the model over its forged text would escape even that.

A cure needs a measure of compiling that is the same on every machine. llguidance's own limits don't cover these patterns.

**Test.** `test_a_host_that_ignores_a_costly_schema_is_failed` in `tests/models/llama/test_compiler.py` is expected to fail.
