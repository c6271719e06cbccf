"""A host fetches the hand-overs that it skipped, to prove a verdict wherever relays go back to."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.consensus import pasts
from hearthnet.ledger.follow import archive, checkpoints, disk, lineage
from hearthnet.ledger.follow.messages import BRANCH, Branch, Handovers, WantLineage
from tests.ledger.cluster_rig import restart
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_witness_limits import is_stopped_by, limit, make_a_verdict, network, roll_back
from tests.ledger.test_witnesses import Witnessed, certified, replace_the_committee, without_keys


@pytest.fixture(autouse=True)
def short_pages(monkeypatch):
    for module in (archive, lineage):
        monkeypatch.setattr(module, "PAGE_PROOFS", 3)


@pytest.fixture
def upgrade():
    """Until this is called, heads are made as earlier releases made them."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(pasts, "after", lambda *_: None)
        yield patch.undo


def join(rig: Witnessed, node: Node) -> None:
    """With an empty store and a fresh link."""
    ledger = rig.stop([node]).relays[0].ledger
    node.machine.store.replace({})
    checkpoints.trust(rig.genesis, node.machine.store, checkpoints.pack(ledger.head, ledger.roster))
    node.start()


def kept(node: Node) -> list[Branch]:
    receipts = (BRANCH.decode(value) for _, value in disk.RECEIPTS.scan(node.machine.store))
    return [each for each in receipts if each.head.successor]


def has_all(rig: Witnessed, node: Node) -> bool:
    heads = [head for _, head in sorted(rig.referee.heads.items()) if head.height <= node.ledger.height]
    return [each.head for each in kept(node)] == [head for head in heads if head.successor]


def rotating(upgrade, upgraded_after: int) -> Witnessed:
    """Five relays take turns in four seats, so each committee sits more than once."""
    rig = Witnessed(5, hosts=3, committee_seats=4, epoch_seconds=6).start().run(upgraded_after)
    rig.on_accusation = lambda *_: None
    rig.entries_of = lambda _: rig.relays[:3]
    rig.stop(rig.relays)
    upgrade()
    assert len(kept(rig.go(rig.relays).run(120 - upgraded_after).hosts[0])) > 8
    return rig


@pytest.mark.parametrize(("earlier", "later"), [(0, 4), (4, 0), (2, 2)])
def test_a_link_may_skip_hand_overs_from_before_and_after_an_upgrade(upgrade, earlier, later):
    rig = network().start().run(12)
    late, *others = rig.hosts
    rig.meddle = without_keys
    hand_over(rig, rig.relays[0], 0)
    old = rig.run(5).stop(rig.hosts).disks()
    for heir in range(earlier):
        hand_over(rig, rig.relays[0], 1 + heir)
    rig.stop(rig.relays)
    upgrade()
    rig.blank_witnesses = list(rig.host_keys.values())
    rig.go(rig.relays).run(15).blank_witnesses = []
    for heir in range(later):
        hand_over(rig, rig.relays[0], 1 + earlier + heir)
    join(rig, late)
    make_a_verdict(rig, [late])
    assert is_stopped_by(roll_back(rig.run(10), old, others), late)


@pytest.mark.parametrize("upgraded_after", [0, 80])
@pytest.mark.parametrize("lie", ["silence", "proofs", "gaps", "nothing"])
def test_lying_doors_keep_no_hand_over_from_a_host(upgrade, upgraded_after, lie):
    rig = rotating(upgrade, upgraded_after)
    host = rig.hosts[0]

    def meddle(sender, receiver, page):
        if not (isinstance(page, Handovers) and receiver is host and sender in rig.relays[:2]):
            return page
        spoiled = tuple(replace(it, proof=replace(it.proof, signature=b"")) for it in page.handovers)
        told = {"proofs": spoiled, "gaps": page.handovers[::2], "nothing": ()}
        return replace(page, handovers=told[lie]) if lie in told else None

    rig.meddle = meddle
    join(rig, host)
    assert has_all(rig.run(60), host) and all(each.proof.signature for each in kept(host))


@pytest.mark.parametrize("upgraded_after", [0, 80])
def test_only_a_host_fetches_them_and_only_once(upgrade, upgraded_after):
    rig, askers = rotating(upgrade, upgraded_after), []
    host, gateway = rig.hosts[0], Node(rig, "gateway", None)

    def note(sender, receiver, message):
        askers.extend([sender] * isinstance(message, WantLineage))
        return message

    rig.meddle = note
    for node in (host, gateway):
        join(rig, node)
    assert has_all(rig.run(40), host) and set(askers) == {host}
    askers.clear()
    restart(host)
    assert has_all(rig.run(20), host) and not askers


def misled(rig: Witnessed, **fields) -> Witnessed:
    """A host's doors show it another first hand-over, which the founding keys sign. It leads to the same."""
    hand_over(rig, rig.relays[0], 0)
    true, shown = rig.run(60).relays[0].ledger.chain.archive.last_handover(2**32), []
    false = certified(rig, replace(true.head, time=true.head.time - 1, **fields), rig.relays)

    def forge(sender, receiver, page):
        if not isinstance(page, Handovers) or (fields and page.after):
            return page
        shown.append(page)
        return replace(page, handovers=(replace(true, head=false.head, proof=false.proof),))

    rig.meddle = forge
    join(rig, rig.hosts[0])
    restart(rig.run(20).hosts[0])
    assert shown and false not in kept(rig.hosts[0])
    return rig.run(20)


def test_old_keys_cannot_have_a_host_vouch_for_a_false_hand_over():
    assert all(leased(misled(network().start().run(12)).relays))


def test_old_keys_cannot_pass_off_a_later_hand_over_as_an_earlier_releases(upgrade):
    rig = network().start().run(12)
    rig.stop(rig.relays)
    upgrade()
    assert all(leased(misled(rig.go(rig.relays).run(15), past=None).relays))


def test_a_false_hand_over_from_before_the_upgrade_stops_no_ledger(upgrade):
    """The host can't tell it from the true one, and so keeps it and vouches for it."""
    rig = network().start().run(12)
    hand_over(rig, rig.relays[0], 0)
    true = rig.relays[0].ledger.chain.archive.last_handover(2**32)
    false = certified(rig, replace(true.head, time=true.head.time + 1), rig.relays)
    rig.run(5).stop(rig.relays)
    upgrade()
    forged = (replace(true, head=false.head, proof=false.proof),)
    rig.go(rig.relays).run(60).meddle = lambda sender, receiver, page: (
        replace(page, handovers=forged) if isinstance(page, Handovers) else page
    )
    join(rig, rig.hosts[0])
    restart(rig.run(20).hosts[0])
    assert false in kept(rig.hosts[0]) and all(leased(rig.run(30).relays))


@limit("one colluding host can make up a link, its committee and that committee's heads")
def test_a_witness_that_was_never_sent_the_lost_hand_over_stops_the_ledger():
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(rig.hosts).disks()
    rig.relays = replace_the_committee(rig)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, WantLineage) else message
    join(rig, late)
    make_a_verdict(rig, [late])
    rig.run(5).stop(rig.relays).relays = list(old)
    assert is_stopped_by(roll_back(rig, old, others), late)
