"""Losses that no member need vouch for, or that lie beyond a lost hand-over, and who can't feign them."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.ledgersim.cluster import Node, application_of, key_of
from hearthnet.ledger.follow import disk, signers
from hearthnet.ledger.follow.blocks import Certificate, Head, Kind
from hearthnet.ledger.follow.committee import Committee
from hearthnet.ledger.follow.messages import MESSAGES, Branch, Signers, WantLineage
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_late_witnesses import retire_one
from tests.ledger.test_lineage import join
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_witness_limits import given, is_stopped_by, make_a_verdict, network, roll_back
from tests.ledger.test_witnesses import Witnessed, replace_the_committee, with_a_verdict


def stranger(rig: Witnessed, host: bool = False, name: str = "stranger") -> Node:
    """A gateway, or an uninvited host."""
    rig.followers.append(node := Node(rig, name, None))
    node.host_key = key_of("stranger", 0) if host else None
    node.start()
    return node


@pytest.mark.parametrize("host", [False, True])
@pytest.mark.parametrize(("lost", "since"), [(0, 0), (0, 1), (1, 0), (6, 1)])
def test_a_stranger_stops_a_ledger_whose_own_seats_signed_the_lost_verdict(host, lost, since):
    """With so many hand-overs `lost`, and `since` the rollback. A gateway shows only its last four."""
    rig = network().start().run(12)
    old, late = rig.stop(rig.hosts).disks(), stranger(rig, host)
    for heir in range(lost):
        hand_over(rig, rig.relays[0], heir)
    make_a_verdict(rig, [late])
    roll_back(rig.run(5), old, rig.hosts).run(30)
    for heir in range(since):
        hand_over(rig, rig.relays[0], heir)
    assert is_stopped_by(rig, late)
    show(rig, drafted(rig, [], forfeits=1 + lost))
    assert all(leased(rig.run(40).stop([late]).go([late]).run(40).relays))


def never_sent_the_hand_over() -> tuple[Witnessed, Node]:
    """All relays but the second sign the verdict."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(rig.hosts).disks()
    hand_over(rig, rig.relays[0], 0)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, WantLineage) else message
    rig.entries_of = lambda _: rig.relays[::2]
    join(rig.run(5).stop([rig.relays[1]]), late)
    make_a_verdict(rig, [late])
    given(not late.ledger.handovers())
    return roll_back(rig.run(5), old, others), late


@pytest.mark.parametrize("one_retires", [False, True])
def test_a_witness_that_lacks_the_lost_hand_over_stops_the_ledger_if_its_signers_are_known(one_retires):
    rig, late = never_sent_the_hand_over()
    if one_retires:
        retire_one(rig.run(20))
    assert is_stopped_by(rig, late)


def test_such_a_witness_keeps_relays_from_resuming_even_if_it_goes_and_they_restart():
    rig, late = never_sent_the_hand_over()
    rig.go([late]).run(10).stop([late, *rig.relays]).go(rig.relays)
    assert not any(leased(rig.run(60).relays)) and not any(node.ledger.forked_at() for node in rig.relays)
    assert all("their disks are old" in node.ledger.obstacle() for node in rig.relays)
    show(rig, drafted(rig, [], forfeits=2))
    assert all(leased(rig.run(40).go([late]).run(40).relays))


def banned_by_new_relays(decrees: int, leaps: bool = False) -> tuple[Witnessed, Node]:
    """One host of ten saw the ban, and no snapshot knows who signed it. It starts after the signing."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(rig.hosts if leaps else others).disks()
    rig.relays = replace_the_committee(rig)
    rig.move_doors([late] * (not leaps), rig.relays)
    for heir in range(decrees):
        hand_over(rig, rig.relays[0], heir)
    make_a_verdict(rig.run(40).go([late] * leaps), [late])
    rig.run(5).stop(rig.relays).relays = list(old)
    rig.entries_of = lambda node: rig.relays[:1] if node is late else rig.relays[1:]
    show(rig, drafted(roll_back(rig, old, []).run(5), [], forfeits=decrees))
    return rig, late


@pytest.mark.parametrize(("decrees", "leaps"), [(0, False), (3, False), (0, True)])
def test_one_hosts_proof_beyond_lost_hand_overs_holds_up_a_recovery(decrees, leaps):
    rig, late = banned_by_new_relays(decrees, leaps)
    assert not any(leased(rig.go(rig.hosts).run(40).relays))
    assert not any(leased(rig.stop([late, *rig.relays]).go(rig.relays).run(40).relays))
    assert all(f"--forfeit {decrees + 1}" in node.ledger.obstacle() for node in rig.relays)
    show(rig, drafted(rig, [], forfeits=decrees + 1))
    assert all(leased(rig.run(30).go([late]).run(30).relays))
    assert not any(node.machine.store.get(disk.BEYOND) for node in rig.relays)


def signed(head: Head, committee: Committee, relays: list[Node]) -> Branch:
    """By these of that committee, whose keys it brings."""
    statement = committee.statement(head.height, 0, Kind.FINALIZE, head.digest())
    signature = CHEAP.aggregate(CHEAP.signer(node.key.derive(b"voting")).sign(statement) for node in relays)
    seats = committee.bitmap(committee.keys.index(application_of(node.key).voting_key) for node in relays)
    proof = Certificate(0, Kind.FINALIZE, head.digest(), seats, signature)
    return Branch(head, proof, signers=Signers(committee.keys, committee.founders))


def made_up(rig: Witnessed, relays: list[Node], ahead: bool) -> Branch:
    """A verdict after a hand-over to these alone, in the ledger's past or just `ahead` of its head."""
    ledger = rig.relays[-1].ledger
    ours = ledger.head if ahead else rig.referee.heads[2]
    head = with_a_verdict(replace(ours, height=ours.height + 1, time=ours.time + 1, successor=bytes(32)))
    keys = [application_of(node.key).voting_key for node in relays]
    return signed(head, ledger.committee.succeeded_by(keys, b""), relays)


def show_all(rig: Witnessed, block: Branch) -> Witnessed:
    for node in rig.relays:
        if node.ledger:
            rig.deliver(rig.hosts[0], node, MESSAGES.encode(block))
    return rig


def resumes_though_shown(rig: Witnessed, relays: list[Node], ahead: bool) -> bool:
    rig.stop(rig.nodes).run(30).go(rig.relays).run(3)
    return show_all(rig, made_up(rig, relays, ahead)).go(rig.hosts).serves_within(9, rig.relays)


@pytest.mark.parametrize("ahead", [False, True])
@pytest.mark.parametrize(("seats", "forgers"), [(4, 1), (4, 2), (6, 2), (7, 2), (7, 3)])
def test_under_a_third_of_the_seats_stop_no_ledger_with_a_committee_of_their_own(seats, forgers, ahead):
    rig = Witnessed(seats, snapshot_blocks=8).start().run(60)
    rig.on_start = rig.on_accusation = lambda *_: None
    assert resumes_though_shown(rig, rig.relays[:forgers], ahead) == (3 * forgers <= seats)


@pytest.mark.parametrize("ahead", [False, True])
def test_an_unknown_key_completes_no_strangers_proof(ahead):
    """A made-up key can cancel honest seats' keys, so that those only seem to have signed."""
    rig = Witnessed(4, snapshot_blocks=8).start().run(60)
    assert resumes_though_shown(rig, [*rig.relays, Node(rig, "made up", key_of("made up", 0))], ahead)


def test_a_retired_key_completes_no_quorum_for_a_block_that_was_given_up():
    """Honest seats may have voted to finalize a block whose view was then nullified."""
    rig = Witnessed(4, snapshot_blocks=8, epoch_seconds=10).start().run(12)
    ledger = rig.relays[0].ledger
    block = signed(with_a_verdict(ledger.head), ledger.committee, rig.relays[1:])
    retire_one(rig)
    assert all(leased(show_all(rig.run(30), block).run(30).relays))


@pytest.mark.parametrize("signed_first", [False, True])
def test_a_third_of_the_seats_cannot_hold_up_the_recovery_that_removes_them(signed_first):
    rig = Witnessed(7, snapshot_blocks=8).start().run(60)
    rig.on_start = rig.on_accusation = lambda *_: None
    gone, rig.relays = rig.relays[:3], rig.relays[3:]
    rig.move_doors(rig.hosts, rig.relays).stop(gone).run(30)
    if not signed_first:
        show_all(rig, made_up(rig, gone, ahead=True))
    show(rig, drafted(rig, gone))
    assert all(leased(show_all(rig, made_up(rig, gone, ahead=True)).run(30).relays))
    assert all(leased(show_all(rig, made_up(rig, gone, ahead=False)).run(30).relays))


def test_a_third_of_a_retired_committee_holds_up_no_relay_that_returns():
    rig = Witnessed(4, snapshot_blocks=8, epoch_seconds=10).start().run(12)
    forged = [made_up(rig, rig.relays[:2], ahead) for ahead in (False, True)]
    old = rig.disks()[rig.relays[0]]
    heirs = replace_the_committee(rig)
    rig.stop(heirs[:1]).on_start = lambda *_: None
    heirs[0].machine.store.replace(old)
    heirs[0].start()
    for block in forged:
        rig.deliver(rig.hosts[0], heirs[0], MESSAGES.encode(block))
    given(heirs[0].ledger.forked_at())
    assert rig.serves_within(20, heirs) and not heirs[0].machine.store.get(disk.BEYOND)


def with_lost_heirs() -> tuple[Witnessed, Branch, Committee]:
    """The relays have lost a hand-over, far above their head. Those whom it seated will sign anything."""
    rig = network().start().run(12)
    old, ledger = rig.stop(rig.hosts).disks(), rig.relays[0].ledger
    hand_over(rig.run(300), rig.relays[0], 0)
    lost = ledger.chain.archive.last_handover(ledger.height)
    return roll_back(rig, old, []).run(5), Branch(lost.head, lost.proof), ledger.committee


def led_to(rig: Witnessed, lost: Branch, heirs: Committee) -> Branch:
    """A verdict of this moment, with the hand-over that leads to it."""
    head = replace(with_a_verdict(lost.head), time=int(1000 * rig.relays[0].machine.wall()) + 1000)
    lineage = signers.page_of([(lost.head, lost.proof, heirs)])
    return replace(signed(head, heirs, rig.relays), signers=None, lineage=lineage)


@pytest.mark.parametrize("forfeits", [1, 2])
def test_a_lost_committees_keys_can_name_a_loss_but_outdate_no_recovery(forfeits):
    rig, lost, heirs = with_lost_heirs()
    show(rig, drafted(rig, [], forfeits=forfeits))
    show_all(rig.run(5), led_to(rig, lost, heirs))
    assert leased(rig.go(rig.hosts).run(30).relays) == [forfeits == 2] * 4


def test_a_given_up_hand_over_leads_nowhere_after_the_recovery():
    """The same relays sit again, so they still seem to have certified it."""
    rig, lost, heirs = with_lost_heirs()
    show(rig, drafted(rig, [], forfeits=1))
    given(all(leased(rig.go(rig.hosts).run(30).relays)) and rig.relays[0].ledger.height < lost.head.height)
    rig.stop(rig.nodes).run(30).go(rig.relays).run(3)
    assert show_all(rig, led_to(rig, lost, heirs)).go(rig.hosts).serves_within(9, rig.relays)


def test_a_follower_keeps_the_keys_of_only_its_last_committees(monkeypatch):
    monkeypatch.setattr(signers, "MAX_KEPT", 3)
    rig = Witnessed(6, hosts=2, committee_seats=4, epoch_seconds=6).start().run(60)
    host = rig.hosts[0]
    times = [int.from_bytes(key[-16:-8]) for key, _ in disk.SIGNERS.scan(host.machine.store)]
    assert len(host.ledger.handovers()) > 3 and times == [head.time for head in host.ledger.handovers()[-3:]]


def resumed_without(bans: int) -> tuple[Witnessed, list[Node]]:
    """With a gateway that saw only the first, one that saw all, and a member host that saw all."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    old, first, second = rig.stop(others).disks(), stranger(rig), stranger(rig, name="second")
    for ban in range(bans):
        rig.accuse(rig.relays[0], others[ban].host_key.id)
        given(rig.run(25).world.run_until(lambda ban=ban: second.ledger.roster.verdict_count > ban, 1))
        rig.stop([first])
    given(all(leased(roll_back(rig, old, others).run(120).relays)))
    return rig, [first, second, late]


@pytest.mark.parametrize("member", [False, True])
def test_a_proof_from_another_branch_holds_up_a_recovery_that_was_signed_without_it(member):
    """It reaches one caretaker, as the other hosts start."""
    rig, witnesses = resumed_without(1)
    show(rig, drafted(rig.stop(rig.nodes).run(30).go(rig.relays).run(5), []))
    rig.entries_of = lambda node: rig.relays[: 1 if node in witnesses else 3]
    assert not any(leased(rig.run(10).go([witnesses[1 + member], *rig.hosts[1:]]).run(40).relays))
    assert all("--forfeit 1" in node.ledger.obstacle() for node in rig.relays)
    show(rig, drafted(rig, [], forfeits=1))
    assert all(leased(rig.run(30).relays))


def test_stopped_relays_still_heed_a_proof_of_more():
    rig, (first, second, _) = resumed_without(2)
    given(not any(leased(rig.go([first]).run(30).relays)))
    show(rig, drafted(rig.go([second]).run(15), [], forfeits=1))
    assert not any(leased(rig.run(30).relays))
    assert all("--forfeit 2" in node.ledger.obstacle() for node in rig.relays)
    show(rig, drafted(rig, [], forfeits=2))
    assert all(leased(rig.run(30).relays))


def test_founders_can_forfeit_whatever_a_head_claims():
    rig, lost, heirs = with_lost_heirs()
    block = led_to(rig, lost, heirs)
    head = replace(block.head, past=replace(block.head.past, verdicts=2**53, decrees=2**53))
    show_all(rig, replace(signed(head, heirs, rig.relays), signers=None, lineage=block.lineage))
    show(rig, drafted(rig, [], forfeits=2**53))
    assert all(leased(rig.go(rig.hosts).run(30).relays))
