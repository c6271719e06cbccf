"""A model hub and a proxy, both on loopback."""

import hashlib
import re
import select
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import BaseRequestHandler, BaseServer, ThreadingTCPServer
from threading import Thread

REVISION = "a" * 40


@contextmanager
def serving(server: BaseServer) -> Iterator[BaseServer]:
    Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
    with server:
        try:
            yield server
        finally:
            server.shutdown()


class Hub(ThreadingHTTPServer):
    """Every repository has `files`. `fault` sees each request, and may give a status to answer with."""

    def __init__(self, cache, files):
        super().__init__(("127.0.0.1", 0), _Request)
        self.url, self.files = f"http://127.0.0.1:{self.server_port}", dict(files)
        self.repository = cache / "models--owner--name"
        self.snapshot = self.repository / "snapshots" / REVISION
        self.fetched, self.requests, self.fault = [], [], lambda request: None

    def etag(self, name):
        content = self.files[name]
        large = name.endswith((".safetensors", ".gguf"))
        state = hashlib.sha256(content) if large else hashlib.sha1(b"blob %d\0%b" % (len(content), content))
        return state.hexdigest()


class _Request(BaseHTTPRequestHandler):
    def do_GET(self):
        hub, name = self.server, self.path.partition("/resolve/")[2].partition("/")[2]
        hub.requests.append(self)
        if status := hub.fault(self) if name in hub.files else 404:
            self.reply(status, {"Content-Length": 0, "Retry-After": 0})
            return
        start = int(re.match(r"bytes=(\d+)", self.headers.get("Range", "bytes=0"))[1])
        rest = hub.files[name][start:]
        about = {"Content-Length": len(rest), "ETag": f'"{hub.etag(name)}"', "X-Repo-Commit": REVISION}
        about |= {"X-Xet-Hash": hashlib.sha256(rest).hexdigest(), "X-Xet-Refresh-Route": f"{hub.url}/xet"}
        self.reply(206 if start else 200, about)
        if self.command == "GET":
            hub.fetched.append(name)
            with suppress(OSError):
                self.wfile.write(rest)

    do_HEAD = do_GET

    def reply(self, status, headers):
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, str(value))
        self.end_headers()

    def log_message(self, *words):
        pass


class Proxy(ThreadingTCPServer):
    """Speaks SOCKS5 and HTTP, and leads only to `hub`. `exits` are the addresses that the hub sees of it."""

    daemon_threads = True

    def __init__(self, hub):
        super().__init__(("127.0.0.1", 0), _Tunnel)
        self.hub, self.address, self.exits = hub, f"127.0.0.1:{self.server_address[1]}", set()


class _Tunnel(BaseRequestHandler):
    def handle(self):
        near, first = self.request, self.request.recv(1 << 16)
        if first[0] == 5:
            near.sendall(b"\5\0")
            near.recv(512)
            near.sendall(b"\5\0\0\1" + bytes(6))
            first = b""
        with suppress(OSError), socket.create_connection(self.server.hub.server_address) as far:
            self.server.exits.add(far.getsockname())
            far.sendall(first)
            while data := (ready := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                (far if ready is near else near).sendall(data)
