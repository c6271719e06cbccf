# An unseated liar got all of a gateway's prompts

Status: fixed

Script `an_unseated_liar_gets_all_of_a_gateways_prompts`. Found by an independent tester, a model.

**How it showed.** A gateway's named entries left two hosts that may read. One lied as a juror and was unseated, and then wrote 28 of 28 and 23 of 23 completed answers. At `d63faac` it wrote 23 of 28.

**Cause.** [A host without a vote needs two readers](entries-barred-a-whole-jury.md), so that it can't shut its only rival out. An unseated host is still in its epoch's pool, and was counted as having one.

**Fix.** It counts as having none.

**Cost.** Such a gateway is refused as `no_jury`, as it is beside an abstainer.

**Test.** `tests/overlay/test_few_people.py::test_an_unseated_juror_shuts_out_no_rival_but_with_itself`.
