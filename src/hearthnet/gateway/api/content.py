"""Reads a message's content as text. Models here read nothing else."""

import base64

from hearthnet.gateway.api import pdfs
from hearthnet.gateway.api.fields import Fields, harmless, wrong_type
from hearthnet.gateway.api.unused import IN_A_PART
from hearthnet.models.request import MAX_MESSAGES

# The most messages in a request, and the most parts and calls in a message.
MAX_ITEMS = MAX_MESSAGES

# These begin with Anthropic's words, on which Claude Code drops the file. Otherwise it sends it for ever.
NO_PICTURES = "Could not process image: models here read only text. Remove it."
_NO_FILES = (
    f"{pdfs.REFUSAL} or other file: only a PDF or text in UTF-8 is read, and only if it is in the request."
)

_PICTURES = ("image", "image_url", "input_image")
_TEXT_OF_PART = {"text": "text", "input_text": "text", "output_text": "text", "refusal": "refusal"}


def read_content(item: Fields, name: str = "content", default: str | None = None, role: str = "") -> str:
    """A string, or an array of parts, which become lines. An assistant's are pieces of one text."""
    value = item.peek(name)
    if isinstance(value, list):
        return ("" if role == "assistant" else "\n").join(map(read_part, item.children(name, MAX_ITEMS)))
    if value is not None and not isinstance(value, str):
        raise wrong_type(item.param(name), "a string or an array of text parts")
    return item.text(name, default)


def read_part(part: Fields, documents: tuple[str, ...] = ("document", "file", "input_file")) -> str:
    if part.peek("type") in _PICTURES:
        raise part.error("type", f"is not supported. {NO_PICTURES}", "unsupported_value")
    match kind := part.choice("type", (*_TEXT_OF_PART, *documents)):
        case "document":
            part.child("citations").finish({"enabled": (False,)})
            lines = [part.text("title", ""), part.text("context", ""), _read_source(part.child("source"))]
        case "file" | "input_file":
            part = part.unwrap("file")
            part.refuse({"file_id": (), "file_url": (), **harmless("detail")}, _NO_FILES)
            lines = [part.text("filename", ""), _decode(part, "file_data")]
        case _:
            lines = [part.text(_TEXT_OF_PART[kind])]
    part.finish(IN_A_PART)
    return "\n".join(filter(None, lines))


def _read_source(source: Fields) -> str:
    """That of one of Anthropic's documents. A link is never fetched."""
    source.refuse({"url": (), "file_id": ()}, _NO_FILES)
    kind = source.choice("type", ("text", "base64", "content"))
    if kind != "content":
        text = source.text("data") if kind == "text" else _decode(source, "data")
    elif isinstance(source.peek("content"), list):
        text = "\n".join(read_part(part, documents=()) for part in source.children("content", MAX_ITEMS))
    else:
        text = source.text("content")
    source.finish(harmless("media_type"))
    return text


def _decode(file: Fields, name: str) -> str:
    """Base64, bare or as a data URL. Clients label files loosely, so only the bytes say what is text."""
    param, encoded = file.param(name), file.text(name)
    if (found := pdfs.FOUND.get(None)) and param in found.texts:
        return found.texts[param]
    try:
        data = base64.b64decode("".join(encoded.split(";base64,", 1)[-1].split()), validate=True)
        if data.startswith(pdfs.MAGIC):
            pdfs.FOUND.get().files[param] = data
            return "unread"  # The body will be parsed again.
        if b"\0" not in data:
            return data.decode("utf-8-sig")
    except ValueError:
        pass
    raise file.error(name, f"is no text or PDF in base64. {_NO_FILES}", "unsupported_value")
