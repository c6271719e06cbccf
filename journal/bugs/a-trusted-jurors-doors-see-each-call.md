# A trusted juror's doors see each of its user's calls

Status: open

K50, known since [trusted jurors](../circles.md) were designed. It has no script.

**How it shows.** A trusted juror is reached through its doors, which know its address. That is often the user's own. A writer who colludes with one of them can link a conversation to it by timing.

**Why it is open.** Nothing was tried. Hosts only dial out, so reaching one's own juror directly needs a new kind of link, and a setting for it.

**Test.** `tests/lab/test_known_leaks.py::test_no_door_sees_when_a_trusted_juror_is_asked`, which is expected to fail. It shows what the door sees, and not the linking.
