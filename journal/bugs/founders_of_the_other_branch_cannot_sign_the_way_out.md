# Founders of the other branch couldn't sign the way out

Status: fixed

Script: `founders_of_the_other_branch_cannot_sign_the_way_out`. Found by an independent tester, a model, who followed the founder guide.

**How it showed.** Two recoveries had unlisted each other's relays. Once one branch's relays were stopped, their owners' `recover sign` said that no relay answers.

**Cause.** The guide lacked a step. Such a signer's node knows no relay of the chosen branch, and so can't see for itself that it has halted.

**Fix.** The guide has that signer join with a file from the chosen branch first. The program is unchanged, so the script fails without that step, and passes with it (`--control`). The signer's lost verdict is still counted.

**Test.** None but the script.
