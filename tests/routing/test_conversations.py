"""Which requests a gateway gives one salt and host, and which it keeps apart."""

import random

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.models.request import MAX_REQUEST_BYTES, Message, Request, Tool, ToolCall
from hearthnet.models.tool_calls import format_call
from hearthnet.routing.conversations import CHANGING_SECONDS, CONVERSATION_SECONDS, Conversations
from hearthnet.routing.prompt import Prompt

HOST = b"host"
LONG = prose("long", 4000)


def system(text):
    return Message("system", text)


def user(text):
    return Message("user", text)


def assistant(text):
    return Message("assistant", text)


def prompt(*messages, private=False):
    return Prompt.of(Request("m", messages, 1), "private" if private else "shared")


class Gateway:
    def __init__(self, popular=()):
        self.world = World(1)
        self.runtime = self.world.machine("10.0.0.1")
        self.conversations = Conversations(self.runtime, popular.__contains__)

    def ask(self, *messages, answer="Hello.", private=False):
        """The salt that the request is sent with."""
        asked = prompt(*messages, private=private)
        home = self.conversations.find(asked)
        salt = home.salt if home else self.runtime.random(16)
        self.conversations.sent(asked, salt, HOST)
        self.conversations.remember(asked, answer, salt, HOST)
        return salt


@pytest.mark.parametrize("private", [False, True])
def test_a_conversation_keeps_its_salt_and_host_for_an_hour(private):
    gateway, messages, salts = Gateway(), [], set()
    for turn in range(4):
        messages.append(user(f"Question {turn}"))
        salts.add(gateway.ask(*messages, answer=f"Answer {turn}", private=private))
        messages.append(assistant(f"Answer {turn}"))
        gateway.world.run(CONVERSATION_SECONDS - 1)
    following = prompt(*messages, user("And?"), private=private)
    home = gateway.conversations.find(following)
    assert (
        salts == {home.salt} and home.host == HOST and following.tokens - 8 < home.tokens < following.tokens
    )
    gateway.world.run(2)
    assert gateway.conversations.find(following) is None


CALL = ToolCall("tide", '{"town":"Bergen"}')


@pytest.mark.parametrize(
    ("answer", "echo"),
    [
        ("\n Two\nlines ", assistant("Two lines")),
        ("<think>Hmm.</think>\n\nYes.", assistant("Yes.")),
        (f"Looking.\n{format_call(CALL)}", Message("assistant", "Looking.", (CALL,))),
        (f"Looking.\n{format_call(CALL)}", assistant(f"Looking. {format_call(CALL)}")),
        ("<think>Hmm.</think>\n\nYes.", assistant("<think>Hmm.</think>Yes.")),
    ],
)
def test_an_answer_is_recognised_as_clients_send_it_back(answer, echo):
    gateway = Gateway()
    assert gateway.ask(user("Hi"), answer=answer) == gateway.ask(user("Hi"), echo, user("Go on"))


def test_conversations_with_one_greeting_each_keep_their_own_salt():
    gateway = Gateway()
    salts = [gateway.ask(user("Hi"), answer=f"Hello {n}") for n in range(3)]
    assert len(set(salts)) == 3
    assert salts == [gateway.ask(user("Hi"), assistant(f"Hello {n}"), user("Go on")) for n in range(3)]


@pytest.mark.parametrize("head", [(), (system(LONG),)])
def test_conversations_with_the_same_greeting_and_answer_share_no_salt(head):
    gateway = Gateway()
    for _ in range(3):
        gateway.ask(*head, user("Hi"))
    salts = {gateway.ask(*head, user("Hi"), assistant("Hello."), user(f"Topic {n}")) for n in range(3)}
    assert len(salts) == 3


EXAMPLES = [Message(role, prose(f"{role}{n}", 200)) for n in range(10) for role in ("user", "assistant")]
BRANCHES = {
    "few-shot turns": lambda n: (*EXAMPLES, user(f"Question {n}?")),
    "an edited question": lambda n: (user("Hi"), assistant("Yes?"), user(LONG + "?" * n)),
    "questions on a document": lambda n: (user(LONG + prose(f"q{n}", 50)),),
    "a raw text": lambda n: (assistant(LONG + prose(f"q{n}", 50)),),
    "the time, each twice": lambda n: (system(f"{LONG} It is 10:0{(n + 1) // 2}."), user(f"Hi {n}")),
}


@pytest.mark.parametrize("shape", BRANCHES)
def test_a_long_private_beginning_makes_a_branch_unless_the_request_is_private(shape):
    gateway, make = Gateway(), BRANCHES[shape]
    salts = {gateway.ask(*make(n)) for n in range(6)}
    assert len(salts) == 1
    assert not salts & {gateway.ask(*make(n), private=True) for n in range(6)}
    assert gateway.ask(*make(7), private=True) != gateway.ask(*make(8), private=True)


def test_a_private_request_is_no_ones_trunk():
    gateway = Gateway()
    assert gateway.ask(user(LONG), private=True) != gateway.ask(user(LONG), assistant("Hello."), user("And?"))


def test_a_batch_follows_its_first_request_before_that_is_answered():
    conversations, make = Gateway().conversations, BRANCHES["few-shot turns"]
    conversations.sent(prompt(*make(0)), b"salt", HOST)
    assert conversations.find(prompt(*make(1)))[:2] == (b"salt", HOST)
    assert conversations.find(prompt(*make(1))).pending
    conversations.remember(prompt(*make(0)), "Four.", b"salt", HOST)
    conversations.sent(prompt(*make(1)), b"salt", HOST)
    assert not conversations.find(prompt(*make(2))).pending
    conversations.sent(prompt(*make(2)), b"salt", b"spare")
    assert conversations.find(prompt(*make(3))).pending


def test_a_whole_system_prompt_links_nothing_even_after_a_branch_beyond_it():
    gateway, head = Gateway(), system(LONG)
    assert gateway.ask(head, *EXAMPLES, user("One")) == gateway.ask(head, *EXAMPLES, user("Two"))
    assert len({gateway.ask(head, user(f"Topic {n}")) for n in range(4)}) == 4


@pytest.mark.parametrize("edited_first", [False, True])
def test_one_edited_system_prompt_does_not_link_the_later_chats_with_the_usual_one(edited_first):
    gateway, usual, edited = Gateway(), system(f"{LONG} In English."), system(f"{LONG} In French.")
    for head in (edited, usual) if edited_first else (usual, edited):
        gateway.ask(head, user("Hi"))
    gateway.world.run(CHANGING_SECONDS * edited_first)
    assert len({gateway.ask(usual, user(f"Topic {n}")) for n in range(4)}) == 4


def test_a_long_schema_links_nothing():
    conversations, schema = Gateway().conversations, f'{{"description": "{LONG}"}}'
    conversations.sent(Prompt.of(Request("m", (user("Hi"),), 1, schema=schema)), b"salt", HOST)
    assert not conversations.find(Prompt.of(Request("m", (user("Yes"),), 1, schema=schema)))


@pytest.mark.parametrize("shape", ["questions on a document", "the time, each twice"])
def test_a_popular_part_links_nothing(shape):
    make = BRANCHES[shape]
    gateway = Gateway(popular={prompt(*make(n)).families[0].tag for n in range(4)})
    assert len({gateway.ask(*make(n)) for n in range(4)}) == 4


def test_a_popular_opening_and_its_usual_answer_link_nothing():
    gateway = Gateway(popular={prompt(user(LONG)).families[0].tag})
    gateway.ask(user(LONG))
    assert len({gateway.ask(user(LONG), assistant("Hello."), user(f"Topic {n}")) for n in range(3)}) == 3


@pytest.mark.parametrize("other", [{"thinking": True}, {"schema": "{}"}])
def test_whole_tools_link_nothing_whatever_else_is_set(other):
    conversations, tools = Gateway().conversations, (Tool("tide", LONG, "{}"),)
    conversations.sent(Prompt.of(Request("m", (user("Hi"),), 1, tools=tools)), b"salt", HOST)
    assert not conversations.find(Prompt.of(Request("m", (user("Yes"),), 1, tools=tools, **other)))


def test_a_home_holds_nine_tenths_of_a_common_beginning_and_a_short_one_has_none():
    rng = random.Random(1)
    for _ in range(100):
        gateway, common = Gateway(), round(2 ** rng.uniform(4, 15))
        text = prose("common", common)
        gateway.ask(user(text + "A" * rng.randint(1, 9000)))
        home = gateway.conversations.find(prompt(user(text + "B" * rng.randint(1, 9000))))
        if common < 240:
            assert home is None
        elif common > 640:
            assert 0.9 * common <= home.tokens <= common + 8


def test_the_longest_prompt_takes_few_entries():
    assert len(prompt(user("x" * MAX_REQUEST_BYTES)).beginnings) < 120


def call(arguments):
    return Message("assistant", "", tool_calls=(ToolCall("look", arguments),))


def work(gateway, task, rewrite=lambda talk: talk):
    """The salts of an agent's six steps."""
    talk, salts = [system(LONG), user(task)], set()
    for number in range(6):
        answer = call(f'{{"path":"{number}","depth":1.0}}')
        salts.add(gateway.ask(*rewrite(talk), answer=format_call(*answer.tool_calls)))
        talk += [answer, Message("tool", f"File {number}")]
    return salts


def test_a_call_that_comes_back_with_sorted_keys_and_shorter_numbers_is_the_same_turn():
    answer = format_call(ToolCall("look", '{"path":"a","depth":1.0}'))
    following = prompt(user("Go."), call('{"depth":1,"path":"a"}'), Message("tool", "Done."))
    assert following.exchanges == (prompt(user("Go.")).exchange(answer),)


@pytest.mark.parametrize(
    "rewrite",
    [
        lambda talk: [Message("tool", "Cut.") if m.role == "tool" else m for m in talk[:-3]] + talk[-3:],
        lambda talk: talk[:2] + talk[2:][-4:],
        lambda talk: [system(f"Step {len(talk)}. {LONG}"), *talk[1:]],
    ],
    ids=["old results are cut", "old steps are dropped", "the system prompt changes"],
)
def test_an_agent_that_rewrites_its_past_keeps_its_salt(rewrite):
    assert len(work(Gateway(), "Go.", rewrite)) == 1


def test_agents_that_take_the_same_steps_share_no_salt():
    gateway = Gateway()
    one, other = work(gateway, "Go."), work(gateway, "Look around.")
    assert len(one) == len(other) == 1 and one != other
    past = (user("Other."), Message("tool", "File 0"), call('{"path":"1","depth":1.0}'))
    assert gateway.ask(*past, Message("tool", "File 1")) not in one | other


def test_only_a_step_in_the_middle_of_a_task_is_known_by_the_last_one_and_only_with_the_same_cache():
    gateway = Gateway()
    salts = work(gateway, "Go.")
    past = (user("Other."), Message("tool", "File 0"), call('{"path":"1","depth":1.0}'))
    assert gateway.ask(*past, Message("tool", "File 1"), private=True) not in salts
    assert gateway.ask(*past, Message("tool", "File 1"), assistant("Done."), user("And?")) not in salts
