"""An emulated fleet. Each node has its own network namespace, host name, boot ID and monotonic clock.

The caller's private network namespace routes between the nodes, and holds the hidden services.
"""
import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Any, Iterator

from .processes import list_child_pids, wait_until

STORE_PORT, METRICS_PORT, WORKER_PORT = 7400, 7401, 7410
SUBNETS = {"store": 1, "host": 2, "worker": 4}
GATEWAY = "10.88.0.1"
READERS = [f"reader{number}" for number in range(1, 6)]


class Fleet:
    def __init__(self, directory: Path, binary: Path, tool_directory: Path, host_count: int, group_count: int) -> None:
        self.directory = directory
        self.stores = [f"store{index + 1}" for index in range(3 * group_count)]
        self.hosts = [f"host{index + 1}" for index in range(host_count)]
        self.workers = ["worker1", "worker2", "worker3"]
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        for name in ("logs", "original", "results"):
            (directory / name).mkdir()
        # Copies, so that a build during a long run changes nothing.
        shutil.copytree(tool_directory, directory / "bin")
        shutil.copy(binary, directory / "bin" / "reprise")

    def get_environment(self, home: str) -> dict[str, str]:
        return {"REPRISE_HOME": str(self.directory / home), "PATH": f"{self.directory}/bin:/usr/bin:/bin:/usr/sbin",
                "HOME": str(self.directory), "API_CERTIFICATE": str(self.directory / "api.crt"),
                "HOST_COUNT": str(len(self.hosts))}

    def run_shell(self, command: str) -> None:
        subprocess.run(["bash", "-ec", command], check=True, cwd=self.directory, env=self.get_environment("admin"))

    def run_reprise(self, *arguments: str, home: str = "admin") -> subprocess.CompletedProcess[str]:
        return subprocess.run(["reprise", *arguments], env=self.get_environment(home), cwd=self.directory,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")

    def read_rows(self, *arguments: str) -> Iterator[dict[str, Any]]:
        """Yields the lines of `reprise ARGUMENTS --json`, and raises an error if the command fails."""
        command = ["reprise", *arguments, "--json"]
        with subprocess.Popen(command, env=self.get_environment("admin"), stdout=subprocess.PIPE) as process:
            yield from map(json.loads, process.stdout or [])
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)

    def start_daemon(self, name: str, command: list[str], home: str = "admin") -> None:
        with open(self.directory / "logs" / f"{name}.log", "ab") as log:
            self.daemons[name] = subprocess.Popen(command, env=self.get_environment(home), cwd=self.directory,
                                                  stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                                  start_new_session=True)

    def create_namespace(self, node: str) -> None:
        (self.directory / node / "boot_id").write_text(f"{uuid.uuid4()}\n")
        address = get_address(node)
        monotonic_offset = 1000 * int(address.split(".")[3])
        self.start_daemon(f"{node}.namespace", [
            "unshare", "--net", "--uts", "--mount", "--time", f"--monotonic={monotonic_offset}", "sh", "-ec",
            f"hostname {node}; mount --bind {node}/boot_id /proc/sys/kernel/random/boot_id;"
            "mount -t tmpfs tmpfs /run/lock; exec sleep infinity"])
        pid = self.daemons[f"{node}.namespace"].pid
        if not wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", 60):
            raise TimeoutError(f"the namespaces of {node} do not exist after 60 s")
        self.run_shell(f"ip link add name {node} type veth peer name eth0 netns {pid};"
                       f"ip addr add {GATEWAY} peer {address} dev {node}; ip link set dev {node} up;"
                       f"nsenter -t {pid} -n sh -ec 'ip link set lo up; ip addr add {address} peer {GATEWAY} dev eth0;"
                       f"ip link set eth0 up; ip route add default via {GATEWAY}'")

    def get_namespace_prefix(self, node: str) -> list[str]:
        pid = self.daemons[f"{node}.namespace"].pid
        return ["nsenter", "-t", str(pid), "--net", "--uts", "--mount", "--time", f"--wdns={self.directory}"]

    def start_node(self, node: str) -> None:
        """Agents have the priority of their systemd unit. Stores share cores with the scripts only here."""
        if node in self.stores:
            command = f"nice -n -5 reprise store --name {node}"
        elif node in self.hosts:
            command = "nice -n -10 reprise agent"
        else:
            command = f"reprise worker --listen {get_address(node)}:{WORKER_PORT} --metrics :{METRICS_PORT}"
        self.start_daemon(node, self.get_namespace_prefix(node) + command.split(), node)

    def signal_node(self, node: str, signal_number: int) -> None:
        """Signals the node and its child processes, such as followers."""
        for pid in [self.daemons[node].pid, *list_child_pids(self.daemons[node].pid)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_node(self, node: str) -> None:
        self.signal_node(node, signal.SIGKILL)
        self.daemons[node].wait()

    def wipe_store(self, store: str) -> None:
        self.kill_node(store)
        for name in ("data", "cache"):
            shutil.rmtree(self.directory / store / name, ignore_errors=True)

    def start_command(self, host: str, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts command on host, with its output in original/NAME.stdout and original/NAME.stderr."""
        prefix = self.directory / "original" / name
        with open(f"{prefix}.stdout", "ab") as stdout, open(f"{prefix}.stderr", "ab") as stderr:
            return subprocess.Popen(self.get_namespace_prefix(host) + command, env=self.get_environment(host),
                                    stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr, start_new_session=True)

    def write_configuration(self, agent_settings: list[str]) -> None:
        addresses = {store: f"{get_address(store)}:{STORE_PORT}" for store in self.stores}
        self.run_reprise("cluster", "init", *map("=".join, addresses.items())).check_returncode()
        text = "version = 1\n"
        for index in range(0, len(self.stores), 3):
            stores = [f'{{name = "{name}", address = "{addresses[name]}"}}' for name in self.stores[index:index + 3]]
            text += f'[[groups]]\nname = "group{index // 3 + 1}"\nstores = [{", ".join(stores)}]\n'
        text += f'[store]\nmetrics_address = ":{METRICS_PORT}"\n[agent]\nmetrics_address = ":{METRICS_PORT}"\n'
        text += "".join(f"{setting}\n" for setting in agent_settings)
        (self.directory / "admin" / "reprise.toml").write_text(text)
        roles = {"store": self.stores, "agent": self.hosts, "worker": self.workers, "reader": READERS}
        for role, names in roles.items():
            for name in names:
                self.run_reprise("cluster", "issue", role, name, "-o", name).check_returncode()

    def start_nodes(self, agent_settings: list[str]) -> None:
        self.run_shell("mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs -o mode=755 tmpfs /run; mkdir /run/{lock,sshd};"
                       "ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.write_configuration(agent_settings)
        for nodes in (self.stores, self.hosts + self.workers):
            for node in nodes:
                self.create_namespace(node)
                self.start_node(node)
            for node in nodes:
                if not wait_until_ready(node, 120):
                    log = (self.directory / "logs" / f"{node}.log").read_text()
                    raise TimeoutError(f"{node} is not ready after 120 s:\n{log[-2000:]}")


def get_address(node: str) -> str:
    role = node.rstrip("0123456789")
    return f"10.88.{SUBNETS[role]}.{node[len(role):]}"


def fetch_page(node: str, path: str) -> str | None:
    """Returns the body of a page on the node's metrics port, or None unless its status is 200."""
    with contextlib.closing(http.client.HTTPConnection(get_address(node), METRICS_PORT, timeout=2)) as connection:
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None


def wait_until_ready(node: str, timeout: float) -> bool:
    return wait_until(lambda: fetch_page(node, "/health") is not None, timeout)
