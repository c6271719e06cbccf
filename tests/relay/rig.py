"""The only relay of a network, with its ledger in a real process. That imports the replicas from here."""

import gc
import time
from contextlib import closing

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Cluster, key_of
from hearthnet.ledger.consensus.member import Member
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.records import Parameters
from hearthnet.node import garbage
from hearthnet.node.config import RelayConfig
from hearthnet.node.files import write_json, write_key
from hearthnet.node.folder import Folder
from hearthnet.node.state import open_state
from hearthnet.relay import ledger_worker
from hearthnet.relay.ledger_process import LedgerProcess
from hearthnet.relay.ledger_worker import plain_runtimes

LEASE_SECONDS = 3
PARAMETERS = Parameters(block_seconds=0.1, lease_seconds=LEASE_SECONDS, epoch_seconds=1)


def found(path):
    folder, genesis = Folder(path), Cluster(1, 1, 0, PARAMETERS, hosts=0).genesis
    write_json(folder.genesis_path, replace(genesis, time=int(time.time() * 1000) - 1))
    for key_path in folder.key_path, folder.operator_path:
        write_key(key_path, key_of("relay", 0))
    folder.write_config(RelayConfig(address="127.0.0.1:1"))
    return folder


def ledger_process(folder, replica=Replica, runtimes=plain_runtimes):
    _, runtime = plain_runtimes(folder)
    with open_state(folder, runtime) as store:
        parts = replica, runtime, folder.genesis, store, folder.key, folder.config.bind, print
        return closing(LedgerProcess(folder, runtimes, *parts))


def slow_to_load(*arguments):
    time.sleep(0.5)
    return Replica(*arguments)


class Labouring(Replica):
    """A transaction takes it two seconds of work."""

    def submit(self, transaction):
        until = time.monotonic() + 2
        while time.monotonic() < until:
            pass


class SlowToCheck(Replica):
    """Each follower's message takes it as long as a relay's join."""

    def on_message(self, link, message):
        time.sleep(0.003)
        super().on_message(link, message)


class CountingMembers(Replica):
    def obstacle(self):
        return str(sum(isinstance(each, Member) for each in gc.get_objects()))


def impatient(folder):
    ledger_worker.HUNG_SECONDS = 1.5
    return plain_runtimes(folder)


def collecting_only_by_the_clock(folder):
    gc.disable()
    garbage.COLLECT_SECONDS = 0.2
    return plain_runtimes(folder)
