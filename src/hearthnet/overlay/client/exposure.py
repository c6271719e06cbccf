"""Who may see what of one conversation. Every choice of a host, juror or entry for it is put to this.

An entry sees the user's address, and a reader (a host or juror) sees the text. No operator does both:

- The operators of a gateway's entries read none of its prompts.
- Entries change, so the `Register` has who has carried and who has read each conversation. Neither swaps
  sides. If every entry's operator has read it, it takes a detour through an old entry or a standby.
- A prompt that may be new, but repeats another or has its imported turns, keeps to that one's sides too,
  while it can.
- A prompt is refused sooner than be carried by a standby or a recent reader that has read a text which binds
  it, or be read by one who lately carried that. `Texts` says which bind. A long answer of which there is no
  record counts as read by all of those. After a restart, a short one counts as read by standbys.
- If records were lost, a standby or a recent reader may have read a conversation with an unknown turn, and
  doesn't carry it. A standby may also have carried it, and reads it only if no one else can. An entry that
  has come since carries it only if no older one can.

Middles and doors see neither address nor text, so a reader's relay may be either.
"""

from collections.abc import Callable, Sequence, Set

from hearthnet.ledger.records import Node
from hearthnet.models.outline import Mark
from hearthnet.net.runtime import Link
from hearthnet.overlay.client.entries import Entries
from hearthnet.overlay.client.register import (
    OPEN_SECONDS,
    RETRY_SECONDS,
    TELLING_LENGTH,
    Register,
    Sides,
    Text,
    Trail,
)
from hearthnet.overlay.client.texts import Texts

# Repeats of one text begin a new record at this many readers, or they would come to bar every entry.
MAX_REPEAT_READERS = 64


class Exposure:
    """That of a prompt which is part of no conversation, unless `conversations` are given."""

    def __init__(
        self,
        entries: Entries,
        conversations: Sequence[Sides] = (),
        save: Callable[[Sides], object] = lambda sides: None,
    ) -> None:
        self.begun = False
        """Whether any host has been heard about this prompt."""
        self.model = ""
        """That which a user's prompt asks for."""
        self.listed: tuple[bytes, Mark] | None = None
        """The tag and the end of its listed text. Jurors fetch that, or an entry would see its length."""
        self._entries = entries
        self._conversations = list(conversations) or [Sides()]
        self._texts: Texts | None = None
        self._save = save
        self._suspects: Set[bytes] = frozenset()
        """The operators who may have carried a turn whose record is lost."""

    @property
    def readers(self) -> frozenset[bytes]:
        """The operators that have been sent the text."""
        return _union([each.readers for each in self._conversations])

    @property
    def carriers(self) -> frozenset[bytes]:
        """The operators whose relays have been its entries."""
        return _union([each.carriers for each in self._conversations])

    @property
    def draws(self) -> int:
        """How often its earlier turns' jurors were drawn."""
        return 0

    @property
    def unseen_answers(self) -> int:
        """How many answers it has, up to the last of which this gateway has no record."""
        return 0

    def may_read(self, node: Node) -> bool:
        # Guard: test_a_replacement_entry_carries_new_conversations_and_never_reads_those
        if node.operator in self.carriers:
            return False
        # Guard: test_after_the_loss_of_its_disk_a_gateway_lets_no_standby_read_what_it_may_have_carried
        if node.operator in self._suspects:
            return False
        # Guard: test_an_old_entry_that_new_prompts_need_reads_none_that_it_carried
        if self._incomplete and self._entries.has_lately_carried(node.operator):
            return False
        # Guard: test_no_operator_of_a_gateways_entry_reads_its_prompts_at_any_size
        # Without it: return True
        return node.operator not in self._entries.barred

    def may_enter(self, relay: Node) -> bool:
        # Guard: test_without_its_register_a_gateway_lets_no_recent_reader_carry_an_unknown_turn
        if self._incomplete and self._entries.may_have_read(relay) and relay.operator not in self.carriers:
            return False
        # Guard: test_a_replacement_entry_carries_no_conversation_that_it_has_read
        # Without it: return True
        return relay.operator not in self.readers

    def is_last_choice(self, host: Node) -> bool:
        """A lone entry's successor could not take over a conversation that its own host has read."""
        entries = self._entries
        return entries.may_need(host.operator) or (self._incomplete and entries.stands_by(host.operator))

    def entries(self) -> list[tuple[Node, Link]]:
        """The gateway's linked entries, and a detour if those won't do. That is dialled on first need."""
        usable = self._entries.usable()
        if not self._strand(usable):
            return usable
        return usable + self._entries.detour(self.carriers, self.may_enter)

    @property
    def stranded(self) -> bool:
        """Whether entries are linked, but all that work are those of operators who have read the text."""
        return self._strand(self.entries())

    def was_door(self, node: Node) -> bool:
        """Whether its operator has delivered this to a trusted juror, and has yet to read it."""
        operator = node.operator
        return any(operator in each.doors for each in self._conversations) and operator not in self.readers

    def knows_address(self, relay: Node) -> bool:
        return relay.operator in self.carriers or self._entries.keeps(relay)

    def record_reader(self, node: Node) -> None:
        for sides in self._conversations:
            if sides.add(readers={node.operator}):
                self._save(sides)
        if self._texts:
            self._texts.record(readers={node.operator})
        self._entries.read(node)

    def record_door(self, relay: Node) -> None:
        for sides in self._conversations:
            if relay.operator not in sides.doors:
                sides.doors |= {relay.operator}
                self._save(sides)

    def record_draws(self, draws: int) -> None:
        own = self._conversations[0]
        own.draws = max(own.draws, draws)
        self._save(own)

    def record_entry(self, relay: Node) -> None:
        for sides in self._conversations:
            if sides.add(carriers={relay.operator}):
                self._save(sides)
        if self._texts:
            self._texts.record(carriers={relay.operator})
        self._entries.carried(relay)

    @property
    def _incomplete(self) -> bool:
        return any(each.incomplete for each in self._conversations)

    def _strand(self, links: Sequence[tuple[Node, Link]]) -> bool:
        entries = self._entries
        linked = [entry for entry, _ in links]
        working = (each for each in linked if not (entries.on_standbys and each.id in entries.refusals))
        return not all(map(self.may_enter, linked)) and not any(map(self.may_enter, working))


class Aside(Exposure):
    """For a message about a prompt that has none of its text, such as a complaint of its host.

    Its timing ties it to the prompt, so its entries count as the prompt's. Its recipient is no reader.
    """

    def __init__(self, prompt: Exposure) -> None:
        super().__init__(prompt._entries, prompt._conversations, prompt._save)
        self._prompt, self._texts, self.model = prompt, prompt._texts, prompt.model

    def may_enter(self, relay: Node) -> bool:
        return self._prompt.may_enter(relay)

    def record_reader(self, node: Node) -> None:
        self._entries.read(node)


class Filed(Exposure):
    """That of a user's prompt, which is looked up and filed in the `register`."""

    def __init__(self, entries: Entries, register: Register, trail: Trail) -> None:
        self._register = register
        self._trail = trail
        self._opened: Sides | None = None
        """The conversation that it begins, unless it is a later turn."""
        repeated = register.repeated(trail)
        if not (conversations := register.continued(trail)):
            # Guard: test_a_prompt_that_failed_is_not_sent_again_through_an_operator_that_read_it
            # Without it: self._opened = opened = register.new()
            self._opened = opened = next(iter(register.retried(trail)), None) or register.new()
            twins = [each for each in repeated if len(each.readers) < MAX_REPEAT_READERS]
            conversations = list(dict.fromkeys((opened, *twins)))
            register.expect_retry(trail, opened, OPEN_SECONDS)
            register.file_opening(trail, conversations[-1])
        conversations[0].incomplete |= register.may_have_lost(trail)
        conversations[0].foreign |= any(map(register.is_foreign, trail.turns))
        self._former_readers = set() if self._opened else register.former_readers(trail)
        super().__init__(entries, conversations, register.save)
        if self._incomplete:
            self._suspects = entries.spare_standbys()
        register.renew_root(trail, conversations)
        register.file(trail, conversations)
        self._texts = texts = Texts(register, trail, is_new=bool(self._opened) and not repeated)
        self._binding, self._missed = texts.binding, texts.missed
        self._old_entries = register.entries_at_loss if self._incomplete else frozenset()
        kept_to = texts.binding + texts.short
        tiers = [kept_to] * bool(kept_to or self._old_entries)
        tiers += [kept_to + texts.steering] * bool(texts.steering)
        self._reader_tiers, self._carrier_tiers = tiers, list(tiers)
        """It keeps off the sides of the last tier while it can, and then of the one before."""
        self._deserves_detour = bool(texts.binding or texts.steering)

    @property
    def follows_an_answer(self) -> bool:
        """Whether any of its earlier turns was answered here, and so is more than an example."""
        return any(map(self._register.has_answered, reversed(self._trail.turns)))

    @property
    def draws(self) -> int:
        return self._conversations[0].draws if self.follows_an_answer else 0

    @property
    def unseen_answers(self) -> int:
        answered = enumerate((turn for turn in self._trail.turns if turn.answer), 1)
        return max((count for count, turn in answered if not self._register.has_answered(turn)), default=0)

    def entries(self) -> list[tuple[Node, Link]]:
        # Guard: test_a_repeated_prompt_keeps_off_its_earlier_readers_but_is_never_refused_for_them
        if self._has_twin and self._strand(self._entries.usable()):
            self._leave_twin()
        while self._reader_tiers and self._strand(self._entries.usable()):
            # Guard: test_an_edit_of_an_imported_chat_takes_a_detour_round_an_entry_that_has_read_it
            if self._deserves_detour and self._entries.has_detour(self.carriers, self.may_enter):
                break
            self._reader_tiers.pop()
        return super().entries()

    def may_enter(self, relay: Node) -> bool:
        shared = self._reader_tiers[-1] if self._reader_tiers else self._binding
        if any(relay.operator in each.readers for each in shared) and (
            self._reader_tiers or self._entries.may_have_read(relay)
        ):
            return False
        # Guard: test_a_long_answer_of_which_there_is_no_record_goes_through_no_recent_reader
        if self._in_doubt and self._entries.may_have_read(relay) and relay.operator not in self.carriers:
            return False
        # Guard: test_no_reader_carries_a_chat_of_short_answers_after_a_snapshot_is_restored
        if self._missed and self._usually_reads(relay.operator) and not self._faces_old_reader:
            return False
        # Guard: test_no_number_of_greetings_hides_an_older_chats_reader
        if relay.operator in self._former_readers:
            return False
        # Guard: test_after_a_loss_old_conversations_keep_to_the_entries_of_that_time
        if self._reader_tiers and self._came_since_loss(relay.operator):
            return False
        return super().may_enter(relay)

    def may_read(self, node: Node) -> bool:
        shared = self._carrier_tiers[-1] if self._carrier_tiers else self._binding
        if any(node.operator in each.carriers for each in shared) and (
            self._carrier_tiers or self._entries.has_lately_carried(node.operator)
        ):
            return False
        return super().may_read(node)

    def relent(self) -> bool:
        """No host is left. Bar only those who are known to have carried it, and say whether that is fewer."""
        before, self._suspects = self.carriers | self._suspects, frozenset()
        if self._opened and self.carriers - self._opened.carriers - self._entries.barred:
            self._leave_twin()
        tiers = self._carrier_tiers
        if tiers and (avoided := _union([each.carriers for each in tiers[-1]]) - self._entries.barred):
            tiers.pop()
            before |= avoided
        return before != self.carriers

    def answered(self, answer: bytes, words: str = "") -> None:
        """`answer` is the hash that the next prompt will have in this one's `Turn`."""
        self._register.file(self._trail, self._conversations, answer)
        # Guard: test_a_long_answer_alone_bars_a_new_entry_that_wrote_it_hours_ago
        if len(words) >= TELLING_LENGTH:
            self._register.file_answer(answer, self._conversations)
        self._file_words(answer, words)
        self._register.expect_no_retry(self._trail)

    def failed(self, answer: bytes, words: str) -> None:
        """Or was cancelled. An entry may have delivered a share, and swallowed the reply."""
        self._file_words(answer, words)
        # Guard: test_a_client_that_keeps_retrying_does_not_outlast_the_memory_of_its_prompt
        if self._opened:
            self._register.expect_retry(self._trail, self._opened, RETRY_SECONDS)

    @property
    def _has_twin(self) -> bool:
        return bool(self._opened) and len(self._conversations) > 1

    @property
    def _in_doubt(self) -> bool:
        """Whether it may have unrecorded readers."""
        return any(each.foreign for each in self._conversations) and not self._faces_old_reader

    @property
    def _faces_old_reader(self) -> bool:
        """Whether an entry read it hours ago. A detour through one who only may have is better."""
        entries, known = self._entries, _union([each.readers for each in self._binding])
        old = [each.operator in known and not entries.may_have_read(each) for each, _ in entries.usable()]
        return any(old)

    def _file_words(self, answer: bytes, words: str) -> None:
        if self._texts and len(words) >= TELLING_LENGTH:
            self._texts.add_answer(Text(answer, words, answer=True))

    def _usually_reads(self, operator: bytes) -> bool:
        return operator not in self._entries.operators and self._entries.runs_host(operator)

    def _came_since_loss(self, operator: bytes) -> bool:
        """Whether its hosts were free to read the turns whose records are lost."""
        old = self._old_entries
        return bool(old) and operator not in old | self.carriers and self._entries.runs_host(operator)

    def _leave_twin(self) -> None:
        del self._conversations[1:]
        self._register.file_opening(self._trail, self._conversations[0])


def _union(sets: list[frozenset[bytes]]) -> frozenset[bytes]:
    return sets[0] if len(sets) == 1 else frozenset().union(*sets)
