# Colluders passed 3% of forged tool calls

Status: fixed

This is K9, which [the journal](../what-audits-cost.md) had recorded as a cost.

**How it showed.** A held answer needed a lead of two, or four with kept jurors. So 15% colluders could pass 3.1% of
their wrong ones, and the lab's check allowed that, plus three.

**Cause.** The lead was chosen for its cost. It also shrank to the number of jurors who may read the prompt, which
colluding relays can lower by failing.

**Fix.** [A lead of six](../a-lead-of-six.md), or passes from over two fifths of the jury, however few may read. That
page has the costs. The lab's check allows under 1 in 10,000, with no allowance for chance.

**Tests.** `test_15_percent_colluders_pass_under_1_in_10_000_wrong_held_answers` sums over every order of a jury with
the real rule. Also `test_a_held_answer_needs_its_lead_or_two_fifths_of_the_jury_however_few_may_hear_it` and
`test_twelve_people_get_tool_calls_with_any_one_node_down`.
