"""The stand-in gives a request the same answer in every release, or refuses it."""

from hearthnet.gateway.api.fields import Fields
from hearthnet.models.standin import STANDIN, STANDIN_SMALL


def asks_standin(body: Fields) -> bool:
    return body.peek("model") in (STANDIN.name, STANDIN_SMALL.name)


def needs_real_model(body: Fields, item: Fields, name: str) -> None:
    """This field of `item` changes the prompt, and the stand-in's released answers ignored it."""
    if asks_standin(body):
        complaint = "can't be honoured by the stand-in. Remove it, or use a real model."
        raise item.error(name, complaint, "unsupported_parameter")
