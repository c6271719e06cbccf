# A trusted juror's doors see each of its user's calls

Status: partly fixed

K50, known since [trusted jurors](../circles.md) were designed. It has no script.

**How it shows.** A trusted juror is reached through its doors, which know its address. That is often the user's own. A writer who colludes with one of them can link a conversation to it by timing.

**Fix.** One person could be both. Among six people, the writer's own relay was such a door in 6 of 20 calls. Now no other reader's relay is, until all the other doors have failed, and it is 0 of 20.
The tests are in `tests/audit/test_trusted_doors.py`. In a club, both paths to that juror may so share one door.

**What is left.** A writer and a door of two operators who collude, or a door that writes a later turn [for want of another host](new_writer_is_the_trusted_jurors_door.md). Some door must carry each call, and a gateway can't know which colludes. Hosts only dial out, so reaching one's own juror directly needs a new kind of link, and a setting for it.

**Test.** `tests/lab/test_known_leaks.py::test_no_door_sees_when_a_trusted_juror_is_asked`, which is expected to fail. It shows what the door sees, and not the linking.
