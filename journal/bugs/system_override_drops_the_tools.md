# `/system_override` dropped a request's tools

Status: fixed

Script: `system_override_drops_the_tools`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** With that switch in the system prompt, SmolLM3's template left the tools out, in silence.

**Cause.** The trial rendering had a label in place of the system prompt, and so lacked the switch.

**Fix.** A message's switches stay beside its label. The trial then fails, and the tools are explained in the system prompt.

**Test.** `test_a_switch_that_makes_a_template_drop_the_tools_gets_them_explained`
