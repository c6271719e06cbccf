"""How an uninvited host's key ages. Keys are free, so a young one has nothing to lose by a conviction.

A key earns its age by right answers, which a conviction throws away. The fewer it has given, the less a cheat
may get past the jurors with it.

| Age   | From answer | Its answers                | Wrong ones that complete before it is caught |
|-------|-------------|----------------------------|----------------------------------------------|
| New   | 0           | Pass as held answers do    | None                                         |
| Young | 200         | Pass by a lead of two      | Under one                                    |
| Old   | 3,600       | Are sampled                | About 5                                      |

Invariants:
- A key ages only by answers that a quorum of its jury vouches for, and no faster than at the peak's load.
- Only as many keys age at once as there are colluders among the members. So however many keys a cheat holds,
  it gets one old key for 24,000 answers of the network's.
- A suspension makes a key new again.
- A cheat's own queries can be those answers, but it can't make up time. So each old key that is convicted has
  all others count as young for a week, divided by the members present. Each young one has the other young
  keys count as new, for eight hours so divided. A new one is free, so its conviction changes nothing.
"""

from math import ceil

from hearthnet.ledger.records import Age, Node, Parameters, Role, Standing
from hearthnet.ledger.roster import serving
from hearthnet.ledger.state.draft import Draft, Hosts
from hearthnet.ledger.state.transactions import Vouch
from hearthnet.ledger.thresholds import HELD_LEAD, colluders_among

# A host's load at the peak, and five and 90 minutes of it.
PEAK_ANSWERS_A_MINUTE = 40
YOUNG_ANSWERS = 5 * PEAK_ANSWERS_A_MINUTE
OLD_ANSWERS = 90 * PEAK_ANSWERS_A_MINUTE
# The lead by which jurors must pass an answer that its host can't be convicted for, or loses nothing by.
CHECKED_LEAD = 2
_LEADS = {Age.NEW: HELD_LEAD, Age.YOUNG: CHECKED_LEAD, Age.OLD: 0}
# In this time one member gives 40,000 answers at a tenth of the peak's load, and an old key spoils up to 20.
WARY_MEMBER_SECONDS = 7 * 86_400
# A young key spoils one answer in 23 tries, so this keeps those under one a week for each member.
WARY_OF_YOUNG_MEMBER_SECONDS = 8 * 3600
# Keys that are spent together spoil only the seconds until the first verdict, which this much outweighs.
MOST_WARY_SECONDS = 2 * 86_400

assert 0 < YOUNG_ANSWERS < OLD_ANSWERS
assert 1 < CHECKED_LEAD < HELD_LEAD, "a lead of one is a sample's"


def lead_by_age(host: Node) -> int:
    return 0 if host.member else _LEADS[host.age]


def lead_by_record(host: Node) -> int:
    """The lead by which jurors must pass each of this host's answers, or 0 if sampling deters it."""
    return max(lead_by_age(host), CHECKED_LEAD * host.checked)


def young(host: Node) -> bool:
    """Or new."""
    return bool(lead_by_age(host))


def most_answers(parameters: Parameters) -> int:
    """By how many a key can age in one epoch."""
    return ceil(PEAK_ANSWERS_A_MINUTE * parameters.epoch_seconds / 60)


def vouch(draft: Draft, signer: bytes, body: Vouch) -> None:
    """A juror speaks once of each host, and only of the epoch before this one."""
    juror = draft.roster.nodes.get(signer)
    if juror is None or not (juror.member and serving(juror)) or body.epoch != draft.epoch - 1:
        return
    for number, answers in body.served:
        host = draft.roster.numbered.get(number)
        if host is None or host.role is not Role.HOST or not young(host) or not serving(host):
            continue
        words = draft.accounts[host.id].vouched
        if juror.number not in dict(words) and draft.jury(body.epoch, host).includes(signer):
            word = juror.number, min(answers, most_answers(draft.parameters))
            draft.amend(host.id, vouched=(*words, word))


def close_epoch(draft: Draft, hosts: Hosts) -> None:
    """Age the keys that jurors have vouched for, oldest first."""
    places = max(1, colluders_among(draft.roster.present))
    for host, account in sorted(hosts, key=lambda each: -each[1].served):
        if host.standing is Standing.SUSPENDED and (account.served or account.vouched):
            _set_served(draft, host, 0)
        elif account.vouched:
            more = _agreed(draft, host) if places and account.served < OLD_ANSWERS else 0
            places -= bool(more)
            _set_served(draft, host, account.served + more)
        elif account.served:
            _show_age(draft, host, account.served)


def spend_key(draft: Draft, host: Node) -> None:
    """If a host that gave wrong answers had earned its age, the other keys that have may be its stock."""
    if host.member or (served := draft.accounts[host.id].served) < YOUNG_ANSWERS:
        return
    _set_served(draft, host, 0)
    now = draft.registers
    if served >= OLD_ANSWERS:
        draft.register(wary_until=_prolonged(draft, until := now.wary_until, WARY_MEMBER_SECONDS))
    else:
        until = now.wary_of_young_until
        draft.register(wary_of_young_until=_prolonged(draft, until, WARY_OF_YOUNG_MEMBER_SECONDS))
    for other, account in () if until > draft.epoch else draft.census():
        if account.served:
            _show_age(draft, other, account.served)


def _prolonged(draft: Draft, until: int, member_seconds: int) -> int:
    term = max(0, until - draft.epoch) + draft.epochs_in(member_seconds / max(1, draft.roster.present))
    return draft.epoch + min(term, draft.epochs_in(MOST_WARY_SECONDS))


def _set_served(draft: Draft, host: Node, served: int) -> None:
    draft.amend(host.id, served=served, vouched=())
    _show_age(draft, host, served)


def _show_age(draft: Draft, host: Node, served: int) -> None:
    """The roster shows only the age, since each change of it reaches every gateway."""
    now = draft.registers
    if served >= OLD_ANSWERS:
        age = Age.OLD if draft.epoch >= now.wary_until else Age.YOUNG
    else:
        age = Age.YOUNG if served >= YOUNG_ANSWERS and draft.epoch >= now.wary_of_young_until else Age.NEW
    if age is not host.age and not host.member:
        draft.relist(host.id, age=age)


def _agreed(draft: Draft, host: Node) -> int:
    """The most answers that a quorum vouches for."""
    counts = sorted((answers for _, answers in draft.accounts[host.id].vouched), reverse=True)
    quorum = draft.jury(draft.epoch - 1, host).quorum
    return counts[quorum - 1] if len(counts) >= quorum else 0
