"""When a conversation's step is released, once its circle has passed it.

Colluders can tell when they are a whole circle, so its steps are sampled as any answers are, by a juror from
outside it who is asked at the same time.

- A step waits at most `SAMPLE_SECONDS` for that juror.
- Its fail or doubt goes to the writer's jury. The conversation's steps wait for the jury, from then on.
- No lone finding withholds a step. If the jury agrees with it, that circle releases nothing more.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from hearthnet.audit.case import Case
from hearthnet.audit.circles import Circle
from hearthnet.audit.escalation import PANEL_MAJORITY, JurorState, Result
from hearthnet.net.runtime import Runtime, Timer

# An outside juror must read the whole conversation, which can take a minute.
SAMPLE_SECONDS = 2.0


@dataclass(slots=True, eq=False)
class Step:
    circle: Circle
    seed: bytes
    """Of the order that reads it."""
    decided: Callable[[Result], object] | None
    """None once it has been called, or the user has left."""
    sampling: bool = False
    """Whether its sample is still worth waiting for."""
    withheld_as: Result = Result.UNDECIDED
    timer: Timer | None = None


class Steps:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._samples: dict[Case, Step] = {}
        self._disputed: dict[Case, Circle] = {}
        """The samples that a juror has spoken against, and a jury has yet to settle."""
        self._passed: dict[Step, None] = {}

    def sample(self, step: Step, case: Case, awaited: bool) -> None:
        self._samples[case], step.sampling = step, awaited

    def on_reading(self, step: Step, result: Result) -> None:
        """The step's own readers have decided."""
        if result is not Result.PASSED:
            self._decide(step, result)
            return
        self._passed[step] = None
        if step.sampling:
            step.timer = self._runtime.call_later(SAMPLE_SECONDS, lambda: self._stop_sampling(step))
        self._review(step)

    def on_sample(self, case: Case) -> None:
        """Call this after each step of any case."""
        if not (step := self._samples.get(case)):
            return
        if not (case.result or case.stage.cleared):
            # Guard: test_a_late_fail_holds_the_next_step_until_the_jury_has_spoken
            if case.doubted:
                self._disputed[case] = step.circle
            return
        if _speaks_against(case):
            step.circle.disprove(step.seed)
            step.withheld_as = case.result or Result.UNDECIDED
        if case.closed:
            del self._samples[case]
        self._disputed.pop(case, None)
        step.sampling = False
        for each in [each for each in self._passed if each.circle is step.circle]:
            self._review(each)

    def cancel(self, step: Step) -> None:
        self._passed.pop(step, None)
        if step.timer:
            step.timer.cancel()
        step.decided = step.timer = None

    def _stop_sampling(self, step: Step) -> None:
        step.sampling = False
        self._review(step)

    def _review(self, step: Step) -> None:
        # Guard: test_a_fresh_juror_catches_a_host_whose_kept_jurors_all_collude
        if step.seed in step.circle.disproved:
            self._decide(step, step.withheld_as)
        elif not step.sampling and step.circle not in self._disputed.values():
            self._decide(step, Result.PASSED)

    def _decide(self, step: Step, result: Result) -> None:
        decided = step.decided
        self.cancel(step)
        if decided:
            decided(result)


def _speaks_against(case: Case) -> bool:
    """Some forgeries can only be doubted, and colluders can keep a jury from a verdict."""
    count = Counter(each.state for each in case.summonses.values())
    against = count[JurorState.FAIL] + count[JurorState.DOUBT]
    most = against >= max(PANEL_MAJORITY, count[JurorState.PASS] + 1)
    return case.result is Result.FAILED or (case.result is Result.UNDECIDED and most)
