"""Only a ban for wrong answers takes a host's answers out of a conversation."""

from hearthnet.ledger.records import Standing
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger.book_rig import Rig, key


def test_a_juror_that_is_unseated_while_suspended_for_silence_is_not_discredited():
    rig = Rig(hosts=12)
    outvoted, *others = rig.jurors("h0")
    rig.block(*rig.findings("h0", Opinion.FAIL, [outvoted]))
    rig.rule(outvoted, Opinion.SILENT)
    rig.block(*rig.findings("h0", Opinion.PASS, others))
    silent, unseated = [each for each in rig.verdicts if each.host == key(outvoted).id]
    assert unseated.standing is Standing.SUSPENDED and unseated.reputation < silent.reputation
    assert not silent.discredits and not unseated.discredits
