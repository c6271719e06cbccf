# Answers completed while their model was refused

Status: fixed

Script: `answers_complete_while_their_model_is_refused`. Found by an independent tester, a model, who followed a lead that had only been read.

**How it showed.** Three of six hosts were killed under twelve long answers. New queries were refused 8 s later, and all twelve completed 78 s later,
with no jury to check them.

**Cause.** Completion asked only whether the network was closed.

**Fix.** It asks [the rule that admission asks](../one-rule-for-serving.md), of each host whose part jurors have not passed. It leaves out the calls
that are open after a halt, or a long answer that had waited through the halt would fail in the seconds before its jurors answered. Our first fix
asked only of the model, and so still completed the answers of an operator whose own hosts had lost their jury.

**Test.** `test_no_answer_is_completed_once_its_model_has_too_few_jurors`, and the test after it.

**Cost.** Answers under way also fail if their model is retired, since no one judges it any more.
