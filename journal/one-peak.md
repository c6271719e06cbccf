# One peak, and a floor on writers

Both replace a rule that served where the threat model's own arithmetic said that it was unsafe. Each costs hours of service.

## One peak

**Problem.** There were two sizes of which colluders were taken to be 15%. Held answers used the highest peak ever, and verdicts and plain answers one that faded in weeks. So [after a long decline](bugs/colluders-outlast-a-long-decline.md), 30 colluders of a former 200 could shield
a cheat at night, while plain answers went on.

**Choice.** No count tells a decline from an outage that colluders have sat through, so only people can say which it is. Juries, shortages and the floor below now all use the highest peak, which only `shrink` lowers. The flag that chose between the two is gone from five functions.

Witnesses keep the peak that fades. A halted ledger can take no vote, so with the highest peak a network that had shrunk could never restart. That peak still stands still while few are left, exactly as before.

**Cost.** A club of 40 that slowly falls to 12 refuses every query, where it served plain ones. The refusal names `shrink`. If too few founders are left to vote, members must invite more. Checks with a lead of two also allow for the larger peak's colluders, and so can ask more jurors.

**Tests.** Three tests demanded plain answers after such a decline. They now demand the refusal, and service after the vote. A fourth showed that such a plain pass released no held answer, and went with that pass.

## A floor on writers

**Problem.** A network closed by its count of jurors, and hosts that only judge kept it open. But those who write read the prompts. On a simulated night colluders wrote 60%.

[We had turned a floor down](volunteers-who-stay.md#a-floor-on-writers), since it gives back half of the closed night, and colluders could still read 49%. But that made a volunteer's help into a leak that no user could see.

**Choice.** Queries are refused while members that take queries are at most twice the peak's colluders. All models' hosts count together, or a model that few offer would never be served. Uninvited hosts don't count, since their keys are free.
Under seven members none is taken to collude, so there is no floor. `status` gives the number, and `leave` allows for it.

Colluders gain nothing by only judging, since that lowers the count just as leaving does.

**Cost.** Among 100 simulated hosts with quiet nights and `hours`, six or seven hours a day are closed, against none with judges and no floor, and 13 without judges. Those hours were counted for the earlier page.

**A tester's finding, and a fix that failed.** A tester, a model, showed with `hosts_that_change_model_count_as_writers` that members who are changing their model count as writers, though they take no queries for up to 40 minutes. One host then wrote all 20 queries of the old model.
We counted them out, and a network that follows the guide to change its model under load lost queries. It also gained nothing lasting: once they serve the new model they count again, and the same host still writes all of the old one's.
So this is the limit of [a model that few serve](../docs/threat-model.md#what-colluders-read), and we undid it. Members whose model was retired count too (read).

**Left open.** The floor is on the network. A user whose entries' operators run honest writers can't use those, so colluders may be over half of what is left to that user.

**Tests.** `test_colluders_write_under_half_of_a_night_that_judges_keep_open`. Three others had kept a night open with one or two writers, and now have as many as the floor.
