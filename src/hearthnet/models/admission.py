"""What a gateway can tell of a request without the model's weights or tokenizer."""

from hearthnet.ledger.records import Model
from hearthnet.models import standin
from hearthnet.models.ending import check_room, context_error
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import MAX_MESSAGES, Request, check_features, too_large
from hearthnet.models.standin.tokenizer import encode_prompt
from hearthnet.models.text import estimate_tokens

# No real text has longer tokens on average, so a prompt past this is refused without being tokenized.
_MAX_BYTES_PER_TOKEN = 16


def count_tokens(model: Model, request: Request) -> int:
    """Exact for the stand-in, whose tokenizer every node has, and otherwise an estimate."""
    if model.engine == standin.ENGINE and not too_large(request):
        return len(encode_prompt(request)) // TOKEN_BYTES
    return estimate_tokens(request)


def check_request(model: Model, request: Request) -> None:
    """Raise RequestError if it is certain that no host of `model` could honour the request."""
    if too_large(request):
        raise context_error(model)
    if model.engine == standin.ENGINE:
        standin.check_request(model, request)
    else:
        check_features(model, request)
        if len(request.messages) > MAX_MESSAGES:
            raise context_error(model)
        if estimate_tokens(request) * BYTES_PER_TOKEN > model.context * _MAX_BYTES_PER_TOKEN:
            check_room(model, estimate_tokens(request))
