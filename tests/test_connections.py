"""Nothing in the product opens a connection, but by the code that keeps to a user's `proxy` and sides."""

import ast
from pathlib import Path

import pytest

import hearthnet

ROOT = Path(hearthnet.__file__).parent
# The files that may call each of these. The lab has no user to hide.
OPENERS = {
    "SocketRuntime": {"node/dials.py", "relay/ledger_worker.py"},
    "Dialler": {"net/sockets.py"},
    "start_connection": {"net/dialling.py"},
    "Socks": {"net/dialling.py"},
    "connect": {"net/dialling.py", "net/sockets.py", "net/listener.py"},
    "create_connection": {"net/sockets.py"},
    # Downloads, whose every hop is checked by `proxy_for`.
    "build_opener": {"node/joining.py"},
    "HTTPTransport": {"models/llama/hub_access.py"},
    "httpx2.Client": {"models/llama/hub_access.py"},
    # To the user's own nodes.
    "HTTPConnection": {"node/client.py"},
    "HTTPSConnection": {"node/client.py"},
}
NEVER = ("open_connection", "sock_connect", "connect_ex", "sendto", "create_datagram_endpoint")
NEVER += ("urlopen", "ClientSession", "AsyncClient", "httpx2.get", "httpx2.post", "httpx2.stream")
# These use a runtime only for its clock or its store.
NO_DIALS = {"node/arrival.py", "node/connections.py", "node/state.py", "gateway/api/app.py"}


def strays(name: str, source: str) -> list[str]:
    tree, found = ast.parse(source), []
    for call in ast.walk(tree):
        used = call.func if isinstance(call, ast.Call) else call if isinstance(call, ast.Attribute) else None
        if not used or (text := ast.unparse(used)) == "sqlite3.connect":
            continue
        for opener in {text, text.rpartition(".")[2]} & {*OPENERS, *NEVER}:
            idle = opener == "SocketRuntime" and name in NO_DIALS and ".dial(" not in source
            if not idle and name not in OPENERS.get(opener, ()):
                found.append(f"{name}: {text}")
    return found


def test_no_code_opens_a_connection_of_its_own():
    files = {path.relative_to(ROOT).as_posix(): path.read_text() for path in ROOT.rglob("*.py")}
    assert len(files) > 100
    assert [it for name in files if not name.startswith("lab/") for it in strays(name, files[name])] == []


@pytest.mark.parametrize(
    "line",
    [
        "SocketRuntime(loop, folder.proxy).dial(address, relay, None, handler)",
        "socket.create_connection(address)",
        "socket.socket().connect(address)",
        "await asyncio.open_connection(host, port)",
        "urlopen(source)",
    ],
)
def test_a_command_that_does_is_found(line):
    assert strays("cli/doctor.py", line)
