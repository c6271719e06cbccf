# A pause cut off an answer that no one could continue

Status: fixed

A tester, a model, found this on real processes, before 0.5.0.

**How it showed.** Four of eight hosts were present, and one was paused during an answer that outlasted its drain. The answer failed as `no_jury`, and the command said only that the memory was free.

**Cause.** The host took any other host of its model for one that could continue its answers, though its own leaving closed the network. It also looked only once, so hosts that rested together counted on each other.

**Fix.** It hands over only if another member could be judged without it, and looks again before it cuts its links. `pause` names the models that are refused.

**Left.** A pause that closes the network [fails other hosts' answers](a-closing-pause-fails-other-answers.md), as any closure does, and its own held answers if their jurors are still reading. A volunteer's pause is never refused, as `leave` is.

**Tests.** `test_a_host_whose_rest_closes_the_network_hands_over_no_answer`, `test_a_host_keeps_its_answers_if_its_deputies_leave_when_it_does` and `test_the_pause_that_closes_the_network_says_so`.
