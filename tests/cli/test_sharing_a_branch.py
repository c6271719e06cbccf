"""What `network share` does while the only relays that answer have stopped at a fork."""

from unittest.mock import AsyncMock

import pytest

from hearthnet.cli.network import _shared_file
from hearthnet.node.errors import SetupError
from tests.ledger.test_given_up_blocks import behind_a_stopped_relay


def test_no_stopped_branch_is_shared():
    rig, _, follower = behind_a_stopped_relay()
    rig.run(20)
    visitor = AsyncMock(ledger=follower.ledger, at_halt=True, checkpoint=bytes)
    visitor.folder.genesis, visitor.catch_up.side_effect = rig.genesis, SetupError("Two branches")
    with pytest.raises(SetupError):
        _shared_file(visitor).send(None)
