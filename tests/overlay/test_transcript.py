"""What a host signs doesn't depend on how its tokens are cut into frames."""

import pytest

from hearthnet.models.engine import Token
from hearthnet.models.request import Message, Request
from hearthnet.net.wire import encode
from hearthnet.overlay.wire.transcript import RunningTranscript, Terms

TERMS = Terms(bytes(32), bytes(32), Request("model", (Message("user", "Hello"),), 0), "weights")


@pytest.mark.parametrize("count", [0, 1, 15, 16, 65_535, 65_536])
def test_tokens_are_signed_alike_together_and_one_by_one(count):
    tokens = [Token(number, b"text") for number in range(count)]
    together, singly = (RunningTranscript(bytes(32), TERMS, 0) for _ in range(2))
    for token in tokens:
        singly.extend([token])
    assert together.extend(tokens) == sum(len(encode(token)) for token in tokens)
    assert together.statement(1, None, False) == singly.statement(1, None, False)
