"""Who may see what of one conversation. Every choice of a host, juror or entry for it is put to this.

An entry sees the user's address, and a reader (a host or juror) sees the text. No operator does both:

- The operators of a gateway's entries read none of its prompts.
- Entries change, so each conversation remembers who has carried it and who has read it. Neither swaps sides.
- If the gateway missed any of a conversation's turns, as after a restart, any standby or recent reader may
  have read it.

Middles and doors see neither address nor text, so a reader's relay may be either.
"""

from collections.abc import Sequence

from hearthnet.ledger.records import Node
from hearthnet.models.outline import Mark
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime
from hearthnet.overlay.client.entries import Entries

# The hashes that a gateway remembers, two for each turn. They share their conversation's sets of operators.
MAX_TURNS = 131_072
TURN_SECONDS = 7 * 86_400.0
# A client sends a failed prompt again within this long. Later, the same text is a new conversation.
RETRY_SECONDS = 60.0


class Exposure:
    def __init__(self, entries: Entries, earlier: "Exposure | None" = None) -> None:
        """`earlier` is that of a turn which this prompt continues."""
        self.readers: set[bytes] = earlier.readers if earlier else set()
        """The operators that have been sent the text."""
        self.carriers: set[bytes] = earlier.carriers if earlier else set()
        """The operators whose relays have been its entries."""
        self.incomplete: bool = earlier.incomplete if earlier else False
        """Whether it has turns whose readers are unknown."""
        self.begun = False
        """Whether any host has been heard about this prompt."""
        self.sent = False
        """Whether any share of it has left. An entry may have delivered that, and swallowed the reply."""
        self.listed: tuple[bytes, Mark] | None = None
        """The tag and the end of its listed text. Jurors fetch that, or an entry would see its length."""
        self._entries = entries

    def may_read(self, node: Node) -> bool:
        # Guard: test_a_replacement_entry_carries_new_conversations_and_never_reads_those
        if node.operator in self.carriers:
            return False
        # Guard: test_no_operator_of_a_gateways_entry_reads_its_prompts_at_any_size
        # Without it: return True
        return node.operator not in self._entries.barred

    def may_enter(self, relay: Node) -> bool:
        # Guard: test_a_restart_lets_no_standby_carry_what_it_may_have_read
        if self.incomplete and self._entries.may_have_read(relay):
            return False
        # Guard: test_a_replacement_entry_carries_no_conversation_that_it_has_read
        # Without it: return True
        return relay.operator not in self.readers

    @property
    def stranded(self) -> bool:
        """Whether entries are linked, but all that work are those of operators who have read the text."""
        entries = self._entries
        linked = [entry for entry, _ in entries.usable()]
        working = (each for each in linked if not (entries.on_standbys and each.id in entries.refusals))
        return not all(map(self.may_enter, linked)) and not any(map(self.may_enter, working))

    def knows_address(self, relay: Node) -> bool:
        return relay.operator in self.carriers or self._entries.keeps(relay)

    def record_reader(self, node: Node) -> None:
        self.sent = True
        self.readers.add(node.operator)
        self._entries.read(node)

    def record_entry(self, relay: Node) -> None:
        self.carriers.add(relay.operator)
        self._entries.carried(relay)


class Aside(Exposure):
    """For a message about a prompt that has none of its text, such as a complaint of its host.

    Its timing ties it to the prompt, so its entries count as the prompt's. Its recipient is no reader.
    """

    def __init__(self, prompt: Exposure) -> None:
        super().__init__(prompt._entries, prompt)
        self.readers = set(prompt.readers)


class Exposures:
    """A gateway's memory of who has seen each conversation, by the hashes of its turns."""

    def __init__(self, runtime: Runtime, entries: Entries) -> None:
        self._entries = entries
        self._turns = ExpiringCache[bytes, Exposure | None](runtime, MAX_TURNS, TURN_SECONDS)
        self._failed = ExpiringCache[bytes, Exposure](runtime, MAX_TURNS, RETRY_SECONDS)

    def begin(self, prompt: bytes, turns: Sequence[bytes], tails: Sequence[bytes]) -> Exposure:
        """For a prompt with these hashes of earlier turns, the latest first."""
        known = [
            self._turns.get(turn) or self._turns.get(tail) for turn, tail in zip(turns, tails, strict=True)
        ]
        exposure = Exposure(self._entries, self._failed.get(prompt) or next(filter(None, known), None))
        # One turn that is known may be another conversation's, so it vouches for no other.
        exposure.incomplete |= not all(known)
        return exposure

    def knows_any(self, turns: Sequence[bytes]) -> bool:
        return any(map(self._turns.get, turns))

    def answered(self, turn: bytes, tail: bytes, exposure: Exposure) -> None:
        """`turn` is the prompt with its answer. Another conversation may have had the very same.

        `tail` is only its last message with the answer, which outlasts a rewriting of what came before.
        """
        if twin := self._turns.get(turn):
            exposure.readers |= twin.readers
            exposure.carriers |= twin.carriers
        # A tail that different prompts have had, such as an exchange of thanks, names no conversation.
        shared = tail in self._turns and not (twin and self._turns[tail] is twin)
        self._turns[turn], self._turns[tail] = exposure, None if shared else exposure

    def failed(self, prompt: bytes, exposure: Exposure) -> None:
        """Or was cancelled."""
        # Guard: test_a_prompt_that_failed_is_not_sent_again_through_an_operator_that_read_it
        if exposure.sent:
            self._failed[prompt] = exposure
        # Guard: test_a_client_that_keeps_retrying_does_not_outlast_the_memory_of_its_prompt
        # Without it: pass
        self._failed.prolong(prompt)
