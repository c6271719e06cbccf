"""Reads the body of Anthropic's POST /v1/messages."""

from dataclasses import replace

from msgspec import structs

from hearthnet.gateway.api.content import MAX_ITEMS, read_content, read_part
from hearthnet.gateway.api.conversation import SPEAKERS, Continued, Conversation, read_call
from hearthnet.gateway.api.fields import Fields, harmless
from hearthnet.gateway.api.parameters import ParsedRequest, read_fields, read_format, read_limit, read_request
from hearthnet.gateway.api.thinking import read_thinking
from hearthnet.gateway.api.tools import ToolChoice
from hearthnet.gateway.api.unused import IN_A_BODY, IN_A_MESSAGE, IN_A_RESULT
from hearthnet.models.request import Message

# A thought that is not to be displayed travels in its block's signature, after this.
UNSHOWN = "thought:"

# Given this code, the official clients' tool loop goes on without a thread, and sends whole conversations.
NO_THREADS = "thread_unsupported_request"


def parse_messages(text: bytes | str) -> ParsedRequest:
    """Raises RequestError."""
    body = read_fields(text)
    body.refuse({"container": (), "mcp_servers": ()})
    if body.take("thread"):
        raise body.error("thread", "is not supported. Send the whole conversation.", NO_THREADS)
    conversation = Conversation()
    if system := read_content(body, "system", default=""):
        conversation.say(Message("system", system))
    items = list(body.children("messages", MAX_ITEMS))
    last_user = max((place for place, item in enumerate(items) if item.peek("role") == "user"), default=-1)
    for place, item in enumerate(items):
        if not (_for_one_turn(item) and place < last_user):
            _read_message(item, conversation)

    output = body.child("output_config")
    schema = read_format(output.child("format")) or read_format(body.child("output_format"))
    output.finish(harmless("effort"))
    messages = conversation.complete(body, "messages")
    # A limit of 0 only fills the cache. A host must write a token, which is not shown.
    warming = body.peek("max_tokens") == 0 and body.integer("max_tokens", 0, 0) == 0
    parsed = read_request(
        body,
        messages,
        max_tokens=1 if warming else read_limit(body, "max_tokens"),
        schema=schema,
        thinking=read_thinking(body, messages),
        choice=_read_tool_choice(body.child("tool_choice")),
        stop_field="stop_sequences",
    )
    # An edit that clears earlier thinking asks for nothing.
    management = body.child("context_management")
    for edit in management.children("edits", MAX_ITEMS):
        if not edit.text("type").startswith("clear_thinking"):
            raise edit.error("type", "is not supported. Shorten the messages yourself.", "unsupported_value")
    management.finish()
    body.finish(IN_A_BODY)
    return replace(parsed, warming=warming)


def _for_one_turn(item: Fields) -> bool:
    """Whether it is an instruction that the user's next message ends."""
    if item.peek("role") != "system":
        return False
    return item.choice("clear_at", ("never", "next_user_message"), default="never") != "never"


def _read_message(item: Fields, conversation: Conversation) -> None:
    role = SPEAKERS[item.choice("role", SPEAKERS)]
    item.child("output_config").finish(harmless("effort"))
    if isinstance(item.peek("content"), list):
        _read_blocks(item, Message(role, ""), conversation)
    elif role == "assistant":
        conversation.add(Continued(read_content(item)))
    elif role != "system" or item.peek("content") is not None:  # It may only set an effort.
        conversation.say(Message(role, read_content(item)))
    item.finish(IN_A_MESSAGE)


def _read_blocks(item: Fields, turn: Message, conversation: Conversation) -> None:
    """An assistant's text is split only for citations, or where it was continued, so its pieces just join."""
    texts: list[str] = []
    calls, has_results, joins = [], False, False
    for block in item.children("content", MAX_ITEMS):
        if block.peek("type") not in ("tool_use", "tool_result", "thinking", "redacted_thinking"):
            texts += ["" if joins or not texts else "\n", read_part(block)]
            joins = turn.role == "assistant"
            continue
        joins = False
        match block.take("type"):
            case "thinking":
                conversation.think(_read_thought(block))
            case "tool_use":
                calls.append((block.text("id"), read_call(block, "input")))
            case "tool_result":
                conversation.result(block, "tool_use_id", _read_result(block))
                block.finish(IN_A_RESULT)
                has_results = True
    # Without an empty turn, the assistant's last one would be continued.
    empty = turn.role == "user" and not (texts or calls or has_results)
    if turn.role == "assistant":
        conversation.add(Continued("".join(texts)))
    elif texts or empty:
        conversation.say(structs.replace(turn, content="".join(texts)))
    for call_id, call in calls:
        conversation.call(call_id, call)


def _read_thought(block: Fields) -> str:
    signature = block.text("signature", "")
    return signature.removeprefix(UNSHOWN) if signature.startswith(UNSHOWN) else block.text("thinking", "")


def _read_result(block: Fields) -> str:
    status = block.choice("status", ("completed", "failed"), default="completed")
    failed = block.flag("is_error") or status == "failed"
    return ("Error: " if failed else "") + read_content(block, default="")


def _read_tool_choice(choice: Fields) -> ToolChoice:
    kind = choice.choice(
        "type", ("auto", "any", "tool", "none"), default="tool" if choice.peek("name") else "auto"
    )
    names = [choice.text("name")] if kind == "tool" else [] if kind == "none" else None
    parallel = not choice.flag("disable_parallel_tool_use")
    choice.finish(harmless("name"))
    return ToolChoice(kind in ("any", "tool"), names, parallel)
