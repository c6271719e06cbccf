import asyncio
import errno
import socket

import pytest
import uvloop

from hearthnet.net.listener import BATCH, CompletionListener, TcpListener

pytestmark = pytest.mark.real


@pytest.mark.parametrize("kind", [TcpListener, CompletionListener])
@pytest.mark.parametrize("fault", [errno.EMFILE, errno.ECONNABORTED])
def test_a_crowd_is_accepted_though_one_accept_fails(kind, fault):
    class Faulty(kind):
        def _accept_batch(self):
            del Faulty._accept_batch
            raise OSError(fault, "")

    class Greeter(asyncio.Protocol):
        def connection_made(self, transport):
            transport.write(b"hello")
            transport.close()

    async def visit(address):
        reader, writer = await asyncio.open_connection(*address)
        heard = await reader.read()
        writer.close()
        return heard

    async def run():
        listener = Faulty("127.0.0.1", 0, Greeter)
        address = listener._socket.getsockname()
        assert set(await asyncio.gather(*(visit(address) for _ in range(BATCH + 9)))) == {b"hello"}
        listener.close()
        for _ in range(3):
            await asyncio.sleep(0)
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address)

    uvloop.run(run())
    assert "_accept_batch" not in vars(Faulty)
