"""A SOCKS5 proxy on loopback, which leads only to the addresses that a test gives it."""

import select
import socket
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Event, Thread


class Socks(ThreadingTCPServer):
    """It takes so many `seconds` to connect. `exits` are the addresses that its targets see of it."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, targets, seconds=0):
        super().__init__(("127.0.0.1", 0), _Tunnel)
        self.targets, self.seconds, self.ended = set(targets), seconds, Event()
        self.url, self.asked, self.exits = f"socks5://127.0.0.1:{self.server_address[1]}", [], set()

    def __enter__(self):
        Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *error):
        self.ended.set()
        self.shutdown()
        self.server_close()


class _Tunnel(BaseRequestHandler):
    def handle(self):
        with suppress(OSError, IndexError):
            proxy, (host, port) = self.server, self._target()
            proxy.asked.append(f"{host}:{port}")
            if f"{host}:{port}" in proxy.targets and not proxy.ended.wait(proxy.seconds):
                with socket.create_connection((host, port)) as far:
                    proxy.exits.add(far.getsockname())
                    self.request.sendall(b"\5\0\0\1" + bytes(6))
                    self._carry(self.request, far)

    def _read(self, size):
        return self.request.recv(size, socket.MSG_WAITALL)

    def _target(self):
        self._read(self._read(2)[1])
        self.request.sendall(b"\5\0")
        named = self._read(4)[3] == 3
        host = self._read(self._read(1)[0]).decode() if named else socket.inet_ntoa(self._read(4))
        return host, int.from_bytes(self._read(2))

    def _carry(self, near, far):
        while not self.server.ended.is_set():
            for ready in select.select([near, far], [], [], 0.2)[0]:
                if not (data := ready.recv(1 << 16)):
                    return
                (far if ready is near else near).sendall(data)
