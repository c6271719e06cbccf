"""Separate machines on a private internet, made of network namespaces. Nothing links it to the real one."""

import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

# A home router: it masquerades what goes out, and lets nothing new in.
_NAT = """
table ip home {
    chain out { type nat hook postrouting priority 100; oifname "wan" masquerade; }
    chain through { type filter hook forward priority 0; iifname "wan" ct state new drop; }
}
"""


def _run(*words, **more):
    subprocess.run(words, check=True, capture_output=True, text=True, **more)


def require_namespaces():
    """Skip the test if this machine can't run it. In CI, a missing program is no excuse."""
    if sys.platform != "linux" or os.geteuid() != 0:
        pytest.skip("network namespaces need root on Linux")
    if not all(map(shutil.which, ("ip", "nft", "unshare"))):
        give_up = pytest.fail if os.environ.get("CI") else pytest.skip
        give_up("this needs ip, nft and unshare: apt-get install iproute2 nftables util-linux")
    trial = subprocess.run(["unshare", "--net", "nft", "-f-"], input=_NAT, capture_output=True, text=True)
    if "syntax error" in trial.stderr:
        pytest.fail(f"nft can't read the router's rules: {trial.stderr}")
    if trial.returncode:
        pytest.skip(f"this kernel refuses a namespace with NAT: {trial.stderr}")


class Machine:
    """A namespace with a home folder, in which commands run as a person would type them."""

    def __init__(self, namespace, address, home, closing):
        self.address = address
        """As the internet sees it."""
        self.home = home
        self._closing = closing
        self._shell = ["ip", "netns", "exec", namespace, "sh", "-c"]
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        self._context = {"cwd": home, "env": {"HOME": str(home), "PATH": path}, "stdin": subprocess.DEVNULL}
        home.mkdir()

    def run(self, line):
        return subprocess.run(
            [*self._shell, line], capture_output=True, text=True, timeout=90, **self._context
        )

    def start(self, line):
        with (self.home / "log").open("a") as log:
            self.process = subprocess.Popen(
                [*self._shell, f"exec {line}"], stdout=log, stderr=log, **self._context
            )
        self._closing.callback(self.process.wait)
        self._closing.callback(self.process.kill)

    def log(self):
        return (self.home / "log").read_text()

    def send(self, name, other, new_name=None):
        shutil.copy(self.home / name, other.home / (new_name or name))


class Internet(ExitStack):
    def __init__(self, folder):
        super().__init__()
        self._folder = folder
        self._addresses = (f"198.18.0.{number}" for number in range(1, 255))

    def __enter__(self):
        self._hub = self._namespace("internet")
        _run("ip", "-n", self._hub, "link", "add", "hub", "up", "type", "bridge")
        return self

    def server(self, name):
        namespace = self._namespace(name)
        return Machine(namespace, self._connect(namespace, name), self._folder / name, self)

    def behind_nat(self, name):
        router, inside = self._namespace(f"{name}-router"), self._namespace(name)
        address = self._connect(router, name)
        _cable(inside, "eth0", "192.168.1.2", router, "lan")
        _run("ip", "-n", router, "addr", "add", "192.168.1.1/24", "dev", "lan")
        _run("ip", "-n", inside, "route", "add", "default", "via", "192.168.1.1")
        _run("ip", "netns", "exec", router, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        _run("ip", "netns", "exec", router, "nft", "-f-", input=_NAT)
        return Machine(inside, address, self._folder / name, self)

    def _namespace(self, name):
        namespace = f"hearthnet-{os.getpid()}-{name}"
        _run("ip", "netns", "add", namespace)
        self.callback(_run, "ip", "netns", "delete", namespace)
        _run("ip", "-n", namespace, "link", "set", "lo", "up")
        return namespace

    def _connect(self, namespace, name):
        address = next(self._addresses)
        _cable(namespace, "wan", address, self._hub, f"to-{name}")
        _run("ip", "-n", self._hub, "link", "set", f"to-{name}", "master", "hub")
        return address


def _cable(namespace, device, address, other, other_device):
    _run("ip", "-n", namespace, "link", "add", device, "type", "veth", "peer", other_device, "netns", other)
    _run("ip", "-n", namespace, "addr", "add", f"{address}/24", "dev", device)
    _run("ip", "-n", namespace, "link", "set", device, "up")
    _run("ip", "-n", other, "link", "set", other_device, "up")
