"""What one check found."""

from collections.abc import Sequence
from dataclasses import dataclass, field

Figure = int | float | dict[str, int] | dict[str, float] | None

# Enough to diagnose from, while the count says how many there were.
MAX_EXAMPLES = 12


@dataclass
class Result:
    cases: int = 0
    """How many things the check looked at. With none, the run says nothing about it."""
    violations: int = 0
    examples: list[str] = field(default_factory=list)
    figures: dict[str, Figure] = field(default_factory=dict)

    @classmethod
    def of(cls, cases: int, violations: Sequence[str], **figures: Figure) -> "Result":
        return cls(cases, len(violations), list(violations[:MAX_EXAMPLES]), figures)

    def violate(self, evidence: str) -> None:
        self.violations += 1
        if len(self.examples) < MAX_EXAMPLES:
            self.examples.append(evidence)
