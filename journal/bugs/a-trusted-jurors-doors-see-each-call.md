# A trusted juror's doors see each of its user's calls

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: partly fixed

A [proxy](../proxies.md) now hides that juror's address from its doors. The rest is a [limit of the design](../../docs/threat-model.md#leaks).

K50, known since [trusted jurors](../circles.md) were designed. It has no script.

**How it shows.** A trusted juror is reached through its doors, which know its address. That is often the user's own. A writer who colludes with one of them can link a conversation to it by timing.

**Fix.** One person could be both. Among six people, the writer's own relay was such a door in 6 of 20 calls. Now no other reader's relay is, and it is 0 of 20.
The tests are in `tests/audit/test_trusted_doors.py`. In a club, both paths to that juror may so share one door.

**What is left.** A writer and a door of two operators who collude, a reader who is the door [for want of other jurors](chat_loses_its_trusted_juror.md), or a door that writes a later turn [for want of another host](new_writer_is_the_trusted_jurors_door.md). Some door must carry each call, and a gateway can't know which colludes.

**Tried.** We built a direct link in simulation: the juror listens, and the gateway hands it the shares itself. Among nine people, doors saw 0 of 20 calls, where they see all 20.
But the juror then had the text and the gateway's address in all 20, where it has in none. That breaks promise 2 with one host and no collusion, and a trusted juror may be a friend's, or the user may be away from home.
It also needs an open port, and hosts only dial out. So we took it out. A channel within one machine would leak nothing, but helps only those who run both there, and was not built.

**Test.** `tests/lab/test_known_leaks.py::test_no_door_sees_when_a_trusted_juror_is_asked`, which is expected to fail. It shows what the door sees, and not the linking.
