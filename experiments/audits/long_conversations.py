"""The odds of a forgery over a whole conversation. Run it from the repository's root.

    python experiments/audits/long_conversations.py leads      # each draw's lead, and the sum of their odds
    python experiments/audits/long_conversations.py ledger     # colluders replace hosts, or knock some off
    python experiments/audits/long_conversations.py nodes      # the lab's colluders, under agents' load

With `--unfixed`, orders follow the roster as they did in 0.5.0.
"""

import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.audit import circles
from hearthnet.audit.lineup import share_of_odds
from hearthnet.gateway.outcome import Completion, Options
from hearthnet.ledger.odds import Draw, safe_lead
from hearthnet.ledger.thresholds import FORGERY_ODDS, HELD_LEAD, MAX_READERS, colluders_among, drawn_evenly
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from tests.audit.support import Town
from tests.audit.test_long_conversations import Conversation, exchange
from tests.gateway.rig import TOOL, right_answer
from tests.ledger.test_hindrance import night


def odds(members, allowed, colluders, draws):
    """The leads that allow for so many colluders, and the sum of the odds that the true number has."""
    seats = min(members, MAX_READERS)
    assumed, true = (Draw(members, min(members, count), seats) for count in (allowed, colluders))
    shares = (share_of_odds(number) * FORGERY_ODDS for number in range(draws))
    leads = [max(HELD_LEAD, safe_lead(assumed, seats + 1, share)) for share in shares]
    return leads, sum(times * float(true.forgery(lead, seats + 1)) for lead, times in Counter(leads).items())


def leads():
    for peak, present in (80, 80), (200, 200), (200, 86), (3000, 3000), (3000, 1800), (3000, 1200):
        found, total = odds(min(present, drawn_evenly(peak)), *[colluders_among(peak)] * 2, draws=100)
        print(f"{present} of {peak}: {[found[each] for each in (0, 1, 11, 99)]}, 1 in {1 / total:,.0f}")


def ledger():
    for attack in "replace", "knock off":
        taken = 0
        for seed in range(20):
            rig, (writer, *ring), _ = night(100, 100)
            talk = Conversation(rig, seed)
            for turn in range(24):
                if talk.passes(writer, ring):
                    taken += 1
                    break
                readers, mark = talk.readers(writer)
                first = readers[: mark.least + 2]
                if attack == "replace":
                    spent = [name for name in ring if name not in first]
                    ring = [name for name in ring if name in first] + exchange(rig, spent, f"guest {turn} ")
                else:
                    exchange(rig, [name for name in first if name not in ring], f"member {turn} ")
        print(f"{attack}: colluders took {taken} of 20 conversations in 24 rounds", flush=True)


def nodes():
    """Nine of 60 hosts forge, boast and vouch. An honest host leaves at each step of 24 agents."""
    town = Town(*["boast+vouch"] * 9, hosts=60, relays=12, gateways=4)
    gateways, endings = list(town.gateways.values()), Counter()
    talks = [
        [Message("user", f"Task {number}. " + town.world.random.randbytes(600).hex())] for number in range(24)
    ]
    for number in range(30):
        requests = [
            Request(STANDIN.name, tuple(talk), number, 40, tools=(TOOL,), must_call=True) for talk in talks
        ]
        calls = [town.ask(each, Options(deadline=120), gateways[n % 4]) for n, each in enumerate(requests)]
        town.finish(*calls)
        for talk, call in zip(talks, calls, strict=True):
            if isinstance(call.endings[0], Completion):
                endings["right" if call.text == right_answer(call.request) else "forged"] += 1
                talk += [Message("assistant", call.text), Message("tool", f"Result {number}.")]
            else:
                endings[call.endings[0].code] += 1
        town.hosts[town.honest[number]].presence.leave()
        town.world.run(5)
    hearings = sum(each.auditor.counters["audit_hearings"] for each in gateways)
    print(dict(endings), f"{hearings:.0f} hearings, {sum(map(town.is_out, town.cheats))} cheats out")


if __name__ == "__main__":
    if "--unfixed" in sys.argv:
        circles.colluders_among = lambda peak: 0
    parts = {each.__name__: each for each in (leads, ledger, nodes)}
    parts["leads" if "--quick" in sys.argv else sys.argv[1]]()
