"""A text keeps its readers in any role, place or edit, and a template refuses no one."""

import json
from random import Random
from string import ascii_lowercase

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.models.request import Message
from hearthnet.overlay.client.exposure import Filed
from hearthnet.overlay.client.register import Text
from hearthnet.overlay.client.texts import COMMON_USES, TEMPLATE_USES
from hearthnet.routing.prompt import Prompt
from tests.gateway.rig import completed, failed, lost_to, request, route_to
from tests.ledger.test_open_collusion import known
from tests.overlay.test_choice import club, restart_gateway, route_to_standby
from tests.overlay.test_open_edits import is_kept_from_its_readers, raw
from tests.overlay.test_register import DAY, UNAUDITED, host_of, lose_disk, lose_entry, start
from tests.overlay.test_sides import BRIEF, Story, said, user, watch_parts

GO_ON = user("Please continue.")


def system(text):
    return Message("system", text)


def prompt(*messages):
    return replace(request(max_tokens=6), messages=messages)


def fresh(lot, least=50, most=800):
    """Unlike the benchmark's prose, no two have a passage in common."""
    return "".join(lot.choices(f"{ascii_lowercase}     ", k=4 * lot.randrange(least, most)))


def edited(lot, text):
    at = lot.randrange(len(text))
    return lot.choice(
        [
            text,
            f"{text[:at]} edited {text[at + 5 :]}",
            f"{fresh(lot)}\n{text}\n{fresh(lot)}",
            text.replace(" ", "\n  "),
        ]
    )


# Where a client may put a text. It is first sent in one of the first four, or is an answer.
PLACES = [
    lambda text: [user(text)],
    lambda text: [said(text)],
    lambda text: [user(text[:30]), said(text), user(text[-30:])],
    lambda text: [user(text[:30]), Message("tool", text)],
    lambda text: [system(text), user(text[-30:])],
    lambda text: [GO_ON, said(text), BRIEF, said("Understood."), user(text[-30:])],
    lambda text: [said(text), user(text[-30:])],
]
TEMPLATES = [
    lambda fixed, field: [system(fixed), user(field)],
    lambda fixed, field: [system(f"{field[:30]} {fixed}"), user(field)],
    lambda fixed, field: [user(f"{fixed}\n{field}")],
    lambda fixed, field: [user(f"{fixed[:99]} {field} {fixed[99:]}")],
    lambda fixed, field: [user(fixed[:40]), said("yes"), user(field)],
]


@pytest.mark.parametrize("seed", range(12))
def test_no_reader_carries_a_text_that_was_moved_or_edited_and_no_template_is_refused(monkeypatch, seed):
    parts, story = watch_parts(monkeypatch), Story(seed)
    lot, network = story.lot, story.network

    def free(nodes):
        barred = network.gateway.client.entries.barred
        return [each for each in nodes if network.applications[each].operator not in barred]

    def send(number, messages, tokens=6):
        route_to(network, lot.choice(free(network.hosts)))
        asked = network.ask(
            replace(prompt(*messages), max_tokens=tokens, seed=1000 * number, temperature=1.0)
        )
        completed(network, asked)
        return asked.text

    later = []
    for number in range(20):
        if lot.random() < 0.3:
            text = send(number, [user(fresh(lot))], tokens=80)
        else:
            send(number, lot.choice(PLACES[:4])(text := fresh(lot)))
        later.append(tuple(lot.choice(PLACES)(edited(lot, text))))
    apps = [(template, fresh(lot)) for template in lot.sample(TEMPLATES, 2)]
    for template, fixed in apps * 2 * TEMPLATE_USES:
        send(99, template(fixed, fresh(lot, 10, 100)))
    send(99, [GO_ON])
    if seed % 2:
        story.named = [relay.hex() for relay in lot.sample(free(network.relays), 2)]
    story.restart()
    if not seed % 2:
        story.lose_entries()
    for number, messages in enumerate(later):
        story.send(number, messages)
    assert [number for number in range(20) if parts[number][0] & parts[number][1]] == []
    for template, fixed in apps * 3:
        assert story.send(99, tuple(template(fixed, fresh(lot, 10, 100)))).text


def test_no_writer_carries_an_answer_that_was_stopped_and_is_sent_on():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    first = network.ask(request(max_tokens=400))
    assert network.world.run_until(lambda: len(first.text) > 200, 30) and not first.endings
    first.query.cancel()
    lose_entry(network)
    assert failed(network, network.ask(prompt(user(first.text)))).code == "no_entry"


def test_edits_that_were_refused_make_no_template():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, network.ask(prompt(user(text := prose("letter", 200)))))
    lose_entry(network)
    for number in range(2 * TEMPLATE_USES):
        assert failed(network, network.ask(prompt(user(f"{text} {number}?")))).code == "no_entry"


def test_a_document_keeps_its_readers_when_the_words_before_it_become_a_template():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    fixed, text = fresh(lot := Random(1), 200, 201), fresh(lot, 200, 201)
    completed(network, network.ask(prompt(user(fixed + text))))
    for _ in range(TEMPLATE_USES):
        completed(network, network.ask(prompt(user(fixed + fresh(lot)))))
    lose_entry(network)
    completed(network, network.ask(prompt(user(fixed + fresh(lot)))))
    assert failed(network, network.ask(prompt(user(f"{fixed}{text} Why?")))).code == "no_entry"


@pytest.mark.parametrize("length", [2000, 200])
def test_no_reader_of_a_field_in_a_long_template_carries_it_after_an_edit(length):
    for seed in range(4):
        fixed, network = fresh(lot := Random(seed), 500, 501), club(5, 5, parameters=UNAUDITED)
        text = fixed + fresh(lot, 500, 501)[:length]
        for _ in range(2 * TEMPLATE_USES):
            completed(network, network.ask(prompt(user(fixed + fresh(lot, 10, 100)))))
        route_to_standby(network)
        completed(network, first := network.ask(prompt(user(text))))
        assert is_kept_from_its_readers(network, first, prompt(user(f"{text} Why?")))


def read_by_standby(network, *messages):
    route_to_standby(network)
    completed(network, asked := network.ask(prompt(*messages)))
    return asked


@pytest.mark.parametrize("restarted", [False, True])
def test_a_standby_carries_the_variant_that_a_template_was_first_used_with(restarted):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    common, first, second = (fresh(lot, 400, 401) for _ in range(3))
    for task in [first, *[second] * TEMPLATE_USES, *[first] * 2 * TEMPLATE_USES]:
        read_by_standby(network, user(common + task + fresh(lot, 150, 151)))
    if restarted:
        restart_gateway(network)
    lose_entry(network)
    for _ in range(3):
        completed(network, network.ask(prompt(user(common + first + fresh(lot, 150, 151)))))


def test_a_standby_carries_a_system_prompt_whose_lines_were_quoted():
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    text = "\n".join(rules := [fresh(lot, 40, 41) for _ in range(40)])
    for number in range(TEMPLATE_USES):
        read_by_standby(network, system(f"{text} {number}"), user("Hi"))
    for rule in rules[:8]:
        read_by_standby(network, user(f"Why {rule}?"))
    lose_entry(network)
    completed(network, network.ask(prompt(system(f"{text} Today"), user("Who?"))))


def test_a_standby_carries_a_usual_greeting_after_a_dated_system_prompt_and_a_restart():
    restart_gateway(network := club(5, 5, parameters=UNAUDITED))
    for number in range(TEMPLATE_USES):
        read_by_standby(network, system(f"It is {number}."), said("Hello!"), user(f"{number}?"))
    lose_entry(network)
    completed(network, network.ask(prompt(system("It is noon."), said("Hello!"), user("Why?"))))
    unusual = prompt(system("Am I ill?"), said("Yes"), user("How?"))
    assert failed(network, network.ask(unusual)).code == "no_entry"


@pytest.mark.parametrize("stock", [10, 200])
def test_a_standby_carries_an_applications_passages_in_a_new_order(stock):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    passages = [fresh(lot, 250, 251) for _ in range(stock)]
    for number in range(84):
        if number < 60:
            route_to_standby(network)
        elif number == 60:
            lose_entry(network)
        asked = network.ask(prompt(user("".join(lot.sample(passages, 4)) + fresh(lot, 12, 13))))
        assert not lost_to("no_entry", network, asked)
        completed(network, asked)


@pytest.mark.parametrize("turns", [3, known(4, "A line that four turns have had looks like a template's")])
def test_no_reader_of_its_first_line_carries_a_chat_that_is_sent_as_one_message(turns):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    text, entries = fresh(lot, 1000, 1001), network.gateway.client.entries
    other = next(relay for relay in network.relays if relay not in entries.candidates)
    for _ in range(TEMPLATE_USES):
        read_by_standby(network, user(text + fresh(lot, 25, 26)))
    first = read_by_standby(network, user(text := text + fresh(lot, 25, 26)))
    for _ in range(turns - 1):
        route_to(network, host_of(network, other))
        completed(network, network.ask(prompt(user(text := text + fresh(lot, 25, 26)))))
    assert is_kept_from_its_readers(network, first, prompt(user(text + fresh(lot, 25, 26))))


@pytest.mark.parametrize("other", [25, known(500, "It looks like a retrieval application's passage")])
def test_no_reader_of_a_passage_carries_it_beside_other_words(other):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    first = read_by_standby(network, user(fresh(lot, other, other + 1) + (text := fresh(lot, 250, 251))))
    assert is_kept_from_its_readers(network, first, prompt(user(fresh(lot, other, other + 1) + text)))


def test_no_reader_of_a_long_document_carries_a_quarter_of_it():
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    first = read_by_standby(network, user(text := fresh(lot, 7000, 7001)))
    assert is_kept_from_its_readers(network, first, prompt(user(text[:7000])))


def numbered(text):
    return "\n".join(f"{number:6}\t{line}" for number, line in enumerate(text.splitlines(), 1))


@pytest.mark.parametrize("form", [numbered, json.dumps, lambda text: json.dumps(numbered(text) + "\ud800")])
def test_no_reader_of_a_file_carries_it_with_line_numbers_or_as_json(form):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    text = "\n".join("".join(lot.choices('abcджзий😀" ', k=10)) for _ in range(60))
    first = read_by_standby(network, user(text))
    assert is_kept_from_its_readers(network, first, prompt(user(form(text))))


@pytest.mark.parametrize("tasks", [2, known(3, "It looks like a template with four fields")])
def test_no_reader_of_a_question_carries_an_edit_after_its_client_has_asked_for_a_title_and_tags(tasks):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    first = read_by_standby(network, user(question := fresh(lot)))
    for _ in range(tasks):
        read_by_standby(network, user(fresh(lot) + question))
    assert is_kept_from_its_readers(network, first, prompt(user(f"{question} Why?")))


@pytest.mark.parametrize("length", [3000, known(100, "Only a sample of a text's pieces is filed")])
def test_no_reader_of_a_document_carries_an_excerpt(length):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(prompt(user(text := prose("letter", 1000)))))
    assert is_kept_from_its_readers(network, first, prompt(user(text[:length])))


@pytest.mark.parametrize("role", ["user", known("system", "It looks like an application's new chat")])
def test_no_reader_of_a_document_carries_a_new_question_about_it(role):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(
        network, first := network.ask(prompt(text := Message(role, prose("letter", 200)), user("Who?")))
    )
    assert is_kept_from_its_readers(network, first, prompt(text, user("Why?")))


@pytest.mark.parametrize("chats", [TEMPLATE_USES, known(1, "It looks like an edit of a document")])
def test_a_standby_carries_a_new_prompt_whose_template_it_has_read(chats):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    for number in range(chats):
        completed(network, network.ask(prompt(user(f"{prose('rules', 200)} {number}?"))))
    lose_entry(network)
    new = network.ask(prompt(user(f"{prose('rules', 200)} Why?")))
    assert not lost_to("no_entry", network, new)
    completed(network, new)


@pytest.mark.parametrize("lost", [False, known(True, "Nothing is left that tells it from a new prompt")])
def test_no_reader_of_a_first_prompt_carries_it_when_it_is_sent_again(lost):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(prompt(user(prose("letter", 200)))))
    (lose_disk if lost else restart_gateway)(network)
    assert is_kept_from_its_readers(network, first, first.request)


def test_a_standby_carries_a_new_wording_of_an_applications_fixed_message():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    for number in range(TEMPLATE_USES):
        completed(network, network.ask(prompt(user(prose("rules", 50)), user(f"{number}?"))))
    lose_entry(network)
    completed(network, network.ask(prompt(user(f"{prose('rules', 50)} Thanks."), user("Why?"))))


def test_no_number_of_edits_hides_the_reader_of_a_raw_prompt():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    for number in range(COMMON_USES):
        completed(network, network.ask(prompt(said(f"{number} {prose('letter', 200)}"))))
    lose_entry(network)
    assert failed(network, network.ask(prompt(said(prose("letter", 200))))).code == "no_entry"


@pytest.mark.parametrize("length", [64, 73, 100, 150, 240])
def test_no_reader_of_a_short_raw_prompt_carries_an_edit_of_it(length):
    lot, network = Random(length), club(5, 5, parameters=UNAUDITED)
    for text in (texts := [fresh(lot, 60)[:length] for _ in range(30)]):
        route_to_standby(network)
        completed(network, network.ask(raw(text)))
    lose_entry(network)
    for number, text in enumerate(texts):
        at = number * length // len(texts)
        edit = f"{text[:at]} edited {text[at + lot.randrange(9) :]}"
        assert lost_to("no_entry", network, network.ask(raw(edit)))
    completed(network, network.ask(raw(fresh(lot, 60)[:length])))


def test_a_standby_carries_short_raw_prompts_that_are_half_template():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    lot = Random(1)
    for number in range(30):
        if number == 2 * TEMPLATE_USES:
            lose_entry(network)
        text = f"Translate into French: {fresh(lot)[:45]}\nThe French for it is:"
        completed(network, network.ask(raw(text)))


@pytest.mark.parametrize("chats", [1, COMMON_USES])
def test_a_system_prompt_keeps_off_its_readers_until_it_is_common_and_is_never_refused(chats):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    text = system(prose("letter", 200))
    for number in range(chats):
        completed(network, network.ask(prompt(text, user(f"{number}?"))))
    client, new = network.gateway.client, prompt(text, user("Why?"))
    standby = client.ledger.roster.nodes[client.entries.candidates[-1]]
    assert Filed(client.entries, client.register, Prompt.of(new).trail).may_enter(standby) == (chats > 1)
    lose_entry(network)
    completed(network, network.ask(new))


def test_a_gateway_that_resumes_at_a_later_date_doubts_short_answers_but_not_usual_examples():
    network, example = club(5, 5, parameters=UNAUDITED), (user("Rain"), said("wet"))
    for number in range(TEMPLATE_USES):
        completed(network, network.ask(prompt(*example, user(f"{number}?"))))
    network.gateway.runtime.skew = 600
    lose_entry(network)
    for _ in range(2):
        assert failed(network, network.ask(prompt(user("Am I ill?"), said("Yes"), GO_ON))).code == "no_entry"
        completed(network, network.ask(prompt(*example, user(f"{network.world.time}?"))))
        restart_gateway(network)


@pytest.mark.parametrize("letters", ["0123456789abcdef", "абвгдежзиклмно ", "山川日月水火木金土人", "ACGT"])
def test_a_quote_is_found_in_any_script_for_a_week_and_then_leaves_the_disk(letters):
    lot, machine = Random(1), World(1).machine("10.0.0.1")
    text, before, after = ("".join(lot.choices(letters, k=size)) for size in (200, 3000, 3000))
    [own] = start(machine).text(Text(b"text", text))
    register = start(machine)
    assert len(register.text(Text(b"other", before + after))) == 1
    assert own.id in [each.id for each in register.text(Text(b"quote", before + text + after))]
    machine.world.run(7.1 * DAY)
    assert list(machine.store.items) == [b"register/gap"]
    [again] = register.text(Text(b"text", text))
    assert register.text(Text(b"edit", f"{text}!"))[1:] == [again]


def refused_in_an_outage(network, texts):
    lose_entry(network)
    return sum(lost_to("no_entry", network, network.ask(prompt(user(text)))) for text in texts)


@pytest.mark.parametrize("shuffled", [False, True])
def test_a_standby_carries_a_classifiers_labels_in_any_order(shuffled):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    labels = [fresh(lot, 7, 8) for _ in range(30)]
    texts = [
        "\n".join([*(lot.sample(labels, 30) if shuffled else labels), fresh(lot, 20, 21)]) for _ in range(84)
    ]
    for text in texts[:60]:
        read_by_standby(network, user(text))
    assert not refused_in_an_outage(network, texts[60:])


@pytest.mark.parametrize("past", ["usual", "restart", "long documents"])
def test_a_standby_carries_a_much_used_template_with_a_shorter_field(past):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    templates, size = [fresh(lot, 250, 500) for _ in range(12)], 15_000 if past == "long documents" else 1500
    for fixed in templates * 5:
        read_by_standby(network, user(fixed + fresh(lot, size, size + 1)))
    if past == "restart":
        restart_gateway(network)
    for fixed in templates * 2:
        read_by_standby(network, user(fixed + fresh(lot, 20, 21)))
    assert not refused_in_an_outage(network, [fixed + fresh(lot, 20, 21) for fixed in templates])


def test_no_reader_of_a_templates_first_field_after_a_restart_carries_an_edit_of_it():
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    fixed = fresh(lot, 1500, 1501)
    for _ in range(TEMPLATE_USES):
        read_by_standby(network, user(fixed + fresh(lot, 50, 51)))
    restart_gateway(network)
    first = read_by_standby(network, user(text := fixed + fresh(lot, 50, 51)))
    assert is_kept_from_its_readers(network, first, prompt(user(f"{text} Why?")))
    completed(network, network.ask(prompt(user(fixed + fresh(lot, 50, 51)))))


def test_a_standby_carries_a_template_of_short_parts_after_a_restart():
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    parts = [fresh(lot, 18, 19) for _ in range(12)]
    texts = ["".join(part + fresh(lot, size, size + 1) for part in parts) for size in [200] * 5 + [1] * 2]
    for text in texts[:5]:
        read_by_standby(network, user(text))
    restart_gateway(network)
    read_by_standby(network, user(texts[5]))
    assert not refused_in_an_outage(network, texts[6:])


def test_the_disk_has_few_hashes_of_a_template_and_none_a_week_after_its_last_use():
    machine, text = World(1).machine("10.0.0.1"), Text(b"text", fresh(Random(1), 1000, 1001))
    register, rows = start(machine), []
    for _ in range(2 * TEMPLATE_USES):
        register.count_pieces([text], set())
        rows.append(len(machine.store.items) - 1)
    assert rows[TEMPLATE_USES - 2] == 0 < rows[TEMPLATE_USES - 1] == rows[-1] < len(text.words) / 50
    machine.world.run(7.1 * DAY)
    assert list(machine.store.items) == [b"register/gap"]


@pytest.mark.parametrize("edits", [2, known(3, "Only forms that leave out two groups of words are filed")])
def test_no_reader_of_a_short_raw_prompt_carries_it_with_words_changed_far_apart(edits):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    for words in (texts := [[word[:6] for word in fresh(lot, 99).split()[:20]] for _ in range(30)]):
        route_to_standby(network)
        completed(network, network.ask(raw(" ".join(words))))
    restart_gateway(network)
    lose_entry(network)
    for words in texts:
        for at in (len(words) * number // (edits + 1) for number in range(edits, 0, -1)):
            words[at : at + 1] = ["edited"] * lot.randrange(3)
        assert lost_to("no_entry", network, network.ask(raw(" ".join(words))))
    completed(network, network.ask(raw(fresh(lot, 25, 40))))


def test_a_batch_of_short_raw_prompts_files_fewer_forms_once_there_are_many(monkeypatch):
    monkeypatch.setattr("hearthnet.overlay.client.pieces.ROOMY_HASHES", 1000)
    lot, register = Random(1), start(World(1).machine("10.0.0.1"))
    for number in range(100):
        [own] = register.text(Text(bytes([number]), text := fresh(lot, 20, 21), raw=True))
    assert len(register._samples._records) < 4000
    assert own in register.text(Text(b"edit", f"{text[:40]} edited {text[45:]}", raw=True))


def test_no_reader_of_a_question_carries_an_edit_after_a_clients_usual_requests_for_a_title_and_tags():
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    tasks = [fresh(lot, 100, 300) for _ in range(5)]
    for _ in range(TEMPLATE_USES + 1):
        first = read_by_standby(network, user(question := fresh(lot, 50, 200)))
        for task in tasks:
            read_by_standby(network, user(task + question))
    restart_gateway(network)
    assert is_kept_from_its_readers(network, first, prompt(user(f"{question} Why?")))
    completed(network, network.ask(prompt(user(tasks[0] + fresh(lot)))))


@pytest.mark.parametrize("template", TEMPLATES[:3])
def test_a_text_that_keeps_coming_behind_one_template_becomes_one_too(template):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    header, task = fresh(lot, 200, 201), fresh(lot, 200, 201)
    read_by_standby(network, user(task))
    for fixed in [header] * TEMPLATE_USES + [header + task] * (TEMPLATE_USES + 1):
        read_by_standby(network, *template(fixed, fresh(lot, 20, 21)))
    lose_entry(network)
    completed(network, network.ask(prompt(*template(header + task, fresh(lot, 20, 21)))))


@pytest.mark.parametrize("repeats", [False, True])
def test_no_reader_of_a_list_of_usual_lines_carries_half_of_it(repeats):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    stock = [fresh(lot, 5, 6) for _ in range(40)]
    for _ in range(12):
        lines = (lot.choices if repeats else lot.sample)(stock, k=40)
        first = read_by_standby(network, user("\n".join(lines)))
    assert is_kept_from_its_readers(network, first, prompt(user("\n".join(lines[:20]))))


@pytest.mark.parametrize("restarted", [False, known(True, "The counts of lines stay off the disk")])
def test_a_standby_carries_a_classifiers_labels_in_any_order_after_a_restart(restarted):
    lot, network = Random(1), club(5, 5, parameters=UNAUDITED)
    labels = [fresh(lot, 7, 8) for _ in range(30)]
    texts = ["\n".join([*lot.sample(labels, 30), fresh(lot, 20, 21)]) for _ in range(40)]
    for text in texts[: 2 * TEMPLATE_USES]:
        read_by_standby(network, user(text))
    lose_entry(network)
    for text in texts[2 * TEMPLATE_USES :]:
        if restarted:
            restart_gateway(network)
        assert not lost_to("no_entry", network, network.ask(prompt(user(text))))
