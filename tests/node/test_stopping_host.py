"""What a host finishes before it stops."""

import asyncio
from unittest.mock import MagicMock

import pytest

from hearthnet.host.service import HostService
from hearthnet.models.standin import STANDIN
from tests.node.test_rests import settle

pytestmark = pytest.mark.real


def with_a_hearing(streams, drain_seconds):
    service = MagicMock(_hears=True)
    service._config.drain_seconds = drain_seconds
    service._host.streams, service._host.doors.busy.return_value = streams, [b"door"]
    return service


def test_a_stopping_host_finishes_its_hearings_and_takes_none_after_its_last_answer():
    async def play():
        service = with_a_hearing(1, 600)
        stopping = asyncio.create_task(HostService.stop(service, False))
        await settle()
        assert HostService._judging_engine(service, STANDIN)
        service._host.streams = 0
        await settle()
        assert not stopping.done() and not HostService._judging_engine(service, STANDIN)
        service._host.doors.busy.return_value = []
        await settle()
        assert stopping.done()

    asyncio.run(play())


def test_a_hearing_is_waited_for_no_longer_than_drain_seconds():
    async def play():
        stopping = asyncio.create_task(HostService.stop(with_a_hearing(0, 0), False))
        await settle()
        assert stopping.done() and not stopping.exception()

    asyncio.run(play())
