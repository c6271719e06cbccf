# Returning members did not reopen a network

Status: fixed

Script: `returning_members_do_not_reopen`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Six newcomers raised usual from six to eight, and went away for two epochs. The network closed, they returned, and it stayed closed
with nine members running.

**Cause.** Seats are [kept by attendance](../seats-by-attendance.md), on the ground that usual is the sum of attendance. That stopped being true when
the peak became part of usual. The newcomers raised usual at once, and earned their seats over days.

**Fix.** What the peak adds to the averages is shared among the new jurors who were there at the last epoch's end that reached the peak, and counts as
their attendance.

| Option | Why not |
|---|---|
| Pass the founders' unused seats on | Guests that colluders hold back would get them all. |
| Start founders with no attendance | Guests who sit for a young network's first epochs would weigh as much as founders, while adding nothing to usual. |
| Add the share to each newcomer's attendance | Colluders could send shift after shift of keys into an honest crowd, and keep a share for each. |
| **Only the latest crowd has the share** | Chosen. The others were reasoned and not built. |

**Test.** `test_new_members_who_raised_usual_reopen_a_network_when_they_return`, and
`test_colluders_who_take_turns_in_a_crowd_keep_no_more_seats_for_that`.

**What remains.** In that network about half of the newcomers keep a seat. New members who leave usual as it was keep few, as before, since they look
like guests held back.
