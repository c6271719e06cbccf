"""The CPU that one host spends on finding which listed texts it should hold, as the network grows.

The bulletin has Zipf-wide texts, with five slots for each host. In each block hosts come and go at the peak's
churn, and texts earn as many slots as wither. See journal/finding-ones-slots.md.
"""

import sys
import time
from random import Random

from hearthnet.host.texts import Texts
from hearthnet.lab.scripted import ScriptedLedger, host_record
from hearthnet.lab.world import World
from hearthnet.ledger.bulletin import GRAINS, Listing, Widened
from hearthnet.ledger.roster import Departed, Listed
from hearthnet.models.standin import STANDIN
from hearthnet.routing.hosts import Hosts


def milliseconds_a_second(hosts, texts, blocks, public):
    random, world = Random(1), World(1)
    ledger = ScriptedLedger(STANDIN, (host_record(n, STANDIN.name, 2500) for n in range(hosts)))
    shares, bulletin = [1 / rank for rank in range(1, texts + 1)], ledger.roster.bulletin
    grains = 5 * hosts * GRAINS / sum(shares)
    for share in shares:
        tag = random.randbytes(4)
        its = int(grains * share)
        bulletin[tag] = Listing(tag, b"text", STANDIN.name, b"", 0, ends=1, grains=its, public=public)
    own, tags, spent = ledger.roster.numbered[0].id, list(bulletin), 0.0
    Texts(world.machine("host"), ledger, Hosts(ledger), own, None, print, lambda *_: None)
    ledger.advance([])
    world.run(60)
    for block in range(blocks):
        wider = random.choices(tags, shares, k=max(1, hosts // 260))
        changes = [Widened(tag, bulletin[tag].grains + GRAINS, 0) for tag in wider]
        for number in range(1 + block * hosts // 18_000, 1 + (block + 1) * hosts // 18_000):
            changes += Departed(number), Listed(host_record(hosts + number, STANDIN.name, 2500))
        began = time.process_time()
        ledger.advance(changes)
        world.run(2)
        spent += time.process_time() - began
    return 1000 * spent / (2 * blocks)


if __name__ == "__main__":
    for size in ((80, 160, 10),) if "--quick" in sys.argv else ((3000, 6000, 900), (30_000, 6000, 100)):
        usual, published = (milliseconds_a_second(*size, public) for public in (False, True))
        print(f"{size[0]} hosts, {size[1]} texts: {usual:.2f} ms a second, {published:.2f} if all public")
