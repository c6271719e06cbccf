"""Drives the system's own Chromium, Firefox and WebKit with the same few WebDriver commands.

Playwright drives only its own builds of the last two, and Debian has no geckodriver, which Selenium needs.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

PROGRAMS = {
    "chromium": ("chromedriver",),
    "firefox": ("firefox-esr",),
    "webkit": ("WebKitWebDriver", "Xvfb"),
}
ENTER = "\ue007"
QUIET_CHROMIUM = [
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
_QUIET_FIREFOX = {
    "network.dns.disabled": True,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "network.proxy.type": 0,
}
_PATIENCE_SECONDS = 30

# Each command by Marionette's name for it, with its method and path over HTTP.
_COMMANDS = {
    "Navigate": "POST url",
    "Refresh": "POST refresh",
    "Back": "POST back",
    "ExecuteScript": "POST execute/sync",
    "FindElement": "POST element",
    "ElementClick": "POST element/{id}/click",
    "ElementSendKeys": "POST element/{id}/value",
    "GetWindowHandles": "GET window/handles",
    "SwitchToWindow": "POST window",
    "SetWindowRect": "POST window/rect",
}


class DriverError(Exception):
    pass


def eventually(find: Callable[[], Any]) -> Any:
    """The first result that is true. Elements come and go, and programs take time to start."""
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            if found := find():
                return found
        except (DriverError, ConnectionRefusedError):
            pass
        time.sleep(0.03)
    found = find()
    assert found
    return found


class Browser:
    def __init__(self, send: Callable[..., Any]) -> None:
        self.send = send

    def run(self, script: str, *args: Any) -> Any:
        return self.send("ExecuteScript", script=script, args=args)

    def texts(self, selector: str) -> list[str]:
        """Of the elements that are shown."""
        shown = "[...document.querySelectorAll(arguments[0])].filter((each) => each.getClientRects().length)"
        return self.run(f"return {shown}.map((each) => each.textContent)", selector)

    def wait_for(self, selector: str, text: str = "") -> None:
        try:
            eventually(lambda: any(text in each for each in self.texts(selector)))
        except AssertionError:
            raise AssertionError(
                f"no {selector} has {text!r} in {self.texts('header, main')!s:.2000}"
            ) from None

    def click(self, selector: str) -> None:
        self._use(selector, "ElementClick")

    def type(self, selector: str, text: str) -> None:
        self._use(selector, "ElementSendKeys", text=text)

    def _use(self, selector: str, command: str, **fields: Any) -> None:
        def attempt() -> bool:
            (element,) = self.send("FindElement", using="css selector", value=selector).values()
            self.send(command, id=element, **fields)
            return True

        eventually(attempt)


def missing(engine: str) -> list[str]:
    return [program for program in PROGRAMS[engine] if not shutil.which(program)]


@contextmanager
def open_browser(engine: str, folder: Path) -> Iterator[Browser]:
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    with ExitStack() as stack:

        def start(*command: str, **variables: str) -> subprocess.Popen[bytes]:
            environment = {"PATH": os.environ["PATH"], "HOME": str(folder)} | variables
            output = subprocess.PIPE if command[0] == "Xvfb" else subprocess.DEVNULL
            process = subprocess.Popen(command, env=environment, stdout=output, start_new_session=True)
            stack.enter_context(process)
            stack.callback(os.killpg, process.pid, signal.SIGTERM)
            return process

        if engine == "firefox":
            settings = (_QUIET_FIREFOX | {"marionette.port": port}).items()
            (folder / "user.js").write_text(
                "".join(f'user_pref("{k}", {json.dumps(v)});\n' for k, v in settings)
            )
            start("firefox-esr", "--headless", "--marionette", "--no-remote", "--profile", str(folder))
            send = _marionette(
                stack.enter_context(eventually(lambda: socket.create_connection(("127.0.0.1", port))))
            )
        elif engine == "chromium":
            start("chromedriver", f"--port={port}")
            args = ["--headless", "--disable-gpu", f"--user-data-dir={folder}/profile", *QUIET_CHROMIUM]
            args += ["--no-sandbox"] if os.geteuid() == 0 else []
            send = _webdriver(port, {"goog:chromeOptions": {"args": args}})
        else:
            screen = start("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-screen", "0", "1400x1000x24")
            display = f":{int(screen.stdout.readline())}"
            start("WebKitWebDriver", f"--port={port}", DISPLAY=display, WEBKIT_DISABLE_COMPOSITING_MODE="1")
            send = _webdriver(port, {})
        send("SetWindowRect", width=1280, height=900)
        yield Browser(send)


def _webdriver(port: int, capabilities: dict[str, Any]) -> Callable[..., Any]:
    def request(method: str, path: str, fields: dict[str, Any]) -> Any:
        connection = HTTPConnection("127.0.0.1", port, timeout=2 * _PATIENCE_SECONDS)
        connection.request(method, path, json.dumps(fields) if method == "POST" else None)
        reply = connection.getresponse()
        value = json.load(reply)["value"]
        connection.close()
        if reply.status != 200:
            raise DriverError(value)
        return value

    eventually(lambda: request("GET", "/status", {}))
    session = request("POST", "/session", {"capabilities": {"alwaysMatch": capabilities}})["sessionId"]

    def send(command: str, **fields: Any) -> Any:
        method, path = _COMMANDS[command].format(**fields).split()
        return request(method, f"/session/{session}/{path}", fields)

    return send


def _marionette(connection: socket.socket) -> Callable[..., Any]:
    """Firefox's own protocol has the same commands, each as its length, a colon and JSON."""
    incoming = connection.makefile("rb")

    def receive() -> Any:
        length = b""
        while (digit := incoming.read(1)).isdigit():
            length += digit
        return json.loads(incoming.read(int(length)))

    def send(command: str, **fields: Any) -> Any:
        data = json.dumps([0, 1, f"WebDriver:{command}", fields]).encode()
        connection.sendall(b"%d:%s" % (len(data), data))
        _, _, error, result = receive()
        if error:
            raise DriverError(error)
        return result.get("value") if isinstance(result, dict) else result

    receive()
    send("NewSession")
    return send
