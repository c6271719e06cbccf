# One host declined to judge, and got all of a gateway's prompts

Status: fixed

Script: `one_host_declines_to_judge_and_gets_all_of_a_gateways_prompts`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Fifteen people ran 30 relays, and six of them a host. One host abstained for the model that it served. Three gateways of six then sent it 32 of 32 prompts, where it had had about a fifth.

**Cause.** [The first rule on readers](entries-barred-a-whole-jury.md) wanted three of five seats, and those gateways had exactly three. Each rival lost one, and the abstainer's own jury stayed whole.

**Fix.** One reader is enough, and a host without a vote needs two operators'. So an abstainer that leaves a rival no reader is refused as well. In one run of the script it got 0 to 11 of 32.
The tester's proposal, two fifths of the voters, would have moved the margin to other networks, as the tester noted.

**Test.** `test_a_host_that_declines_to_judge_shuts_out_no_rival_but_with_itself` in `tests/overlay/test_few_people.py`.

**Cost.** Where only it and one other operator may read, it can have that gateway refuse everything, as it could by leaving.
