"""Hosts in network namespaces, which a bridge in a further namespace connects."""

import contextlib
import secrets
import subprocess

HUB_ADDRESS = "10.231.0.1"


def can_create_namespaces():
    return not subprocess.run(
        ["sh", "-c", "unshare --net --mount true"], capture_output=True
    ).returncode


def get_host_address(index):
    return f"10.231.0.{10 + index}"


class Namespaces:
    """Index None is the hub. `stack` ends the processes and deletes the namespaces."""

    def __init__(self, stack: contextlib.ExitStack, host_count):
        self._stack, self._prefix = stack, f"tallynet-{secrets.token_hex(4)}"
        self._add_namespace(None)
        self._configure(None, "link add bridge0 up type bridge")
        self._configure(None, f"address add {HUB_ADDRESS}/24 dev bridge0")
        for index in range(host_count):
            self._add_namespace(index)
            peer = f"peer name eth0 netns {self._prefix}-{index}"
            self._configure(None, f"link add host{index} up master bridge0 type veth {peer}")
            self._configure(index, f"address add {get_host_address(index)}/24 dev eth0")
            self._configure(index, "link set eth0 up")

    def build_command(self, index, *arguments):
        return ["nsenter", f"--net=/run/netns/{self._prefix}-{index}", *map(str, arguments)]

    def start_process(self, index, *arguments):
        process = self._stack.enter_context(subprocess.Popen(self.build_command(index, *arguments)))
        self._stack.callback(process.kill)
        return process

    def _add_namespace(self, index):
        subprocess.run(["ip", "netns", "add", f"{self._prefix}-{index}"], check=True)
        self._stack.callback(subprocess.run, ["ip", "netns", "delete", f"{self._prefix}-{index}"])
        self._configure(index, "link set lo up")

    def _configure(self, index, command):
        subprocess.run(["ip", "-netns", f"{self._prefix}-{index}", *command.split()], check=True)
