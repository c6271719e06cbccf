"""Whether a relay's seat may vote, as two small state machines that last from height to height.

A vote is safe only from a seat that knows its own earlier votes, and the ledger's newest block. `Memory` says
whether its disk can be believed, and `Touch` whether the ledger may have gone on unheard.

Invariants:
1. A seat votes only with a `Memory` in `VOTING`, while it is `IN_TOUCH`, and at no height below its floor.
2. Only a roll call, or a block with the seat's own nonce, leads into `VOTING`. No timer does.
3. A recovery's caretaker gets there by roll call alone, and that roll call always asks witnesses.
4. A pause of over a lease ends only on others' word. A mere silence also ends with time.
"""

from enum import Enum, auto

from hearthnet.ledger.consensus.floor import Floor
from hearthnet.ledger.consensus.restart import WARY_SECONDS, Roll
from hearthnet.ledger.consensus.witnesses import Witnesses
from hearthnet.ledger.follow.blocks import Recovery
from hearthnet.ledger.follow.messages import Loss, Present
from hearthnet.net.runtime import Runtime


class Memory(Enum):
    RESTARTED = auto()
    """Its disk may lack votes or blocks."""
    RESUMED = auto()
    """A roll call has let it go on from that disk."""
    JOINED = auto()
    """A nonce that it drew since the start is committed, so all its earlier votes are for decided heights."""
    CARETAKER = auto()
    """It has joined, but holds a recovery that may have lapsed."""
    RESTARTED_CARETAKER = auto()
    """It has restarted, and holds such a recovery."""


class Touch(Enum):
    IN_TOUCH = auto()
    WARY = auto()
    """It heard no relay for a lease, and gives others a few seconds to show a recovery that it missed."""
    WOKEN = auto()
    """It is wary after a pause of a lease. It may even be a snapshot that was restored with its memory."""
    UNVOUCHED = auto()
    """It is wary no longer, but no one has yet shown that the pause hid no loss."""


class Event(Enum):
    STORE_LOST = auto()
    NONCE_COMMITTED = auto()
    ROLL_PASSED = auto()
    RECOVERY_TAKEN_UP = auto()
    RECOVERY_SET_ASIDE = auto()
    RECOVERY_ENDED = auto()
    SILENCE = auto()
    PAUSE = auto()
    REASSURED = auto()
    """By a lease, by a roll call, or by the end of the wait."""
    VOUCHED_FOR = auto()
    """By seats that stayed in touch, by witnesses, or by a block with its nonce."""


# Each event takes every state in its row to the one beside it, and leaves the others as they are.
MEMORY: dict[Event, dict[Memory, Memory]] = {
    Event.STORE_LOST: dict.fromkeys(Memory, Memory.RESTARTED),
    Event.NONCE_COMMITTED: {
        Memory.RESTARTED: Memory.JOINED,
        Memory.RESUMED: Memory.JOINED,
        Memory.RESTARTED_CARETAKER: Memory.CARETAKER,
    },
    Event.ROLL_PASSED: {
        Memory.RESTARTED: Memory.RESUMED,
        Memory.CARETAKER: Memory.JOINED,
        Memory.RESTARTED_CARETAKER: Memory.RESUMED,
    },
    Event.RECOVERY_TAKEN_UP: {
        Memory.RESTARTED: Memory.RESTARTED_CARETAKER,
        Memory.RESUMED: Memory.RESTARTED_CARETAKER,
        Memory.JOINED: Memory.CARETAKER,
    },
    # Caretakers may have resumed on fewer witnesses than their committee needs.
    Event.RECOVERY_SET_ASIDE: {Memory.RESUMED: Memory.RESTARTED},
    Event.RECOVERY_ENDED: {Memory.CARETAKER: Memory.JOINED, Memory.RESTARTED_CARETAKER: Memory.RESTARTED},
}
TOUCH: dict[Event, dict[Touch, Touch]] = {
    Event.SILENCE: {Touch.IN_TOUCH: Touch.WARY, Touch.UNVOUCHED: Touch.WOKEN},
    Event.PAUSE: dict.fromkeys(Touch, Touch.WOKEN),
    Event.REASSURED: {Touch.WARY: Touch.IN_TOUCH, Touch.WOKEN: Touch.UNVOUCHED},
    Event.VOUCHED_FOR: {Touch.WOKEN: Touch.WARY, Touch.UNVOUCHED: Touch.IN_TOUCH},
}
VOTING = {Memory.RESUMED, Memory.JOINED}

assert MEMORY.keys() ^ TOUCH.keys() == set(Event)


class SeatState:
    def __init__(self, runtime: Runtime, floor: Floor, witnesses: Witnesses) -> None:
        self._running = runtime.clock.running
        """No one can be heard through our own pause, so that doesn't count as waiting."""
        self._floor = floor
        self._witnesses = witnesses
        self.memory = Memory.RESTARTED
        self._touch = Touch.IN_TOUCH
        self._wait_ends = 0.0
        self._recovery: Recovery | None = None

    @property
    def touch(self) -> Touch:
        waited = self._running() >= self._wait_ends
        return TOUCH[Event.REASSURED].get(self._touch, self._touch) if waited else self._touch

    @property
    def rejoining(self) -> bool:
        return self.memory not in (Memory.JOINED, Memory.CARETAKER)

    @property
    def woke(self) -> bool:
        return self._touch in (Touch.WOKEN, Touch.UNVOUCHED)

    @property
    def is_whole(self) -> bool:
        """Whether it has forgotten no vote, and so may go back from a recovery to its old committee."""
        return self._floor.loss is Loss.NONE

    def may_vote(self, height: int) -> bool:
        # Guard: test_no_seat_votes_below_its_floor
        # Without it: return self.memory in VOTING and self.touch is Touch.IN_TOUCH
        return self.memory in VOTING and self.touch is Touch.IN_TOUCH and height >= self._floor.head.height

    def answer(self, nonce: bytes, height: int) -> Present:
        """To a roll call, from a relay whose next block has this height."""
        floor, expected = self._floor, b""
        if not floor.reached:
            height, expected = floor.head.height, floor.head.digest()
        wary = self.touch is not Touch.IN_TOUCH
        return Present(nonce, height, self.rejoining, (), loss=floor.loss, expected=expected, wary=wary)

    def in_doubt(self, roll: Roll | None) -> bool:
        """Whether only hosts can say if the seats that answer have lost blocks."""
        if self.woke and not (roll and roll.stayed_in_touch):
            return True
        if self.memory is Memory.RESTARTED:
            return not (roll and roll.ran_through)
        return self.memory not in VOTING

    def on(self, event: Event) -> None:
        if event in MEMORY:
            self.memory = MEMORY[event].get(self.memory, self.memory)
        else:
            self._touch = TOUCH[event].get(self._touch, self._touch)
        if event in (Event.SILENCE, Event.PAUSE):
            self._wait_ends = self._running() + WARY_SECONDS
        # What hosts said before these events says nothing of the time after.
        if event in (Event.STORE_LOST, Event.PAUSE, Event.RECOVERY_TAKEN_UP):
            self._witnesses.restart()

    def on_own_nonce(self) -> None:
        self.on(Event.NONCE_COMMITTED)
        self.on(Event.VOUCHED_FOR)
        self._floor.loss = Loss.NONE
        self._witnesses.on_rejoined()

    def on_voters(self, recovery: Recovery | None) -> None:
        """The next height is for this recovery's caretakers to decide, or else for the committee."""
        if not recovery:
            self.on(Event.RECOVERY_ENDED)
        # Guard: test_caretakers_that_never_stopped_commit_no_lapsed_recovery
        elif not recovery.same_draft(self._recovery) or self.memory is Memory.RESTARTED:
            self.on(Event.RECOVERY_TAKEN_UP)
        self._recovery = recovery

    def on_roll(self, roll: Roll) -> None:
        """Call this whenever a seat or a host may have answered."""
        if roll.settled(self._running()) and self._is_cleared(roll):
            self.on(Event.ROLL_PASSED)
        if self.woke and self._is_cleared(roll):
            self.on(Event.VOUCHED_FOR)
        if not self.in_doubt(roll):
            self._witnesses.stop_waiting()
        if roll.reassures(self._running()):
            self.on(Event.REASSURED)

    def _is_cleared(self, roll: Roll) -> bool:
        return not self.in_doubt(roll) or self._witnesses.allow_resuming()
