"""An emulated fleet. Each node has its own network namespace, host name, boot ID and monotonic clock.

The caller's private network namespace routes between the nodes, and holds the hidden services.
"""
import contextlib
import os
import signal
import uuid
from pathlib import Path

from .machine import METRICS_PORT, READERS, STORE_PORT, WORKER_PORT, Machine, fetch_url
from .processes import find_child_pids, list_child_pids, wait_until

SUBNETS = {"store": 1, "host": 2, "worker": 4, "services": 5, "engineer": 6}
GATEWAY = "10.88.0.1"


class Fleet(Machine):
    def __init__(self, directory: Path, host_count: int, group_count: int) -> None:
        super().__init__(directory)
        self.stores = [f"store{index + 1}" for index in range(3 * group_count)]
        self.hosts = [f"host{index + 1}" for index in range(host_count)]
        self.workers = ["worker1", "worker2", "worker3"]

    def create_namespace(self, node: str) -> None:
        (self.directory / node).mkdir(exist_ok=True)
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

    def wipe_node(self, node: str) -> None:
        self.kill_node(node)
        self.erase_disk(node)

    def find_store_children(self, argument_prefix: str) -> dict[str, list[int]]:
        """Returns the PIDs by store, for the stores that have such a child."""
        return {store: pids for store in self.stores
                if (pids := find_child_pids(self.daemons[store].pid, argument_prefix))}

    def write_configuration(self, agent_settings: list[str], store_settings: list[str]) -> None:
        addresses = {store: f"{get_address(store)}:{STORE_PORT}" for store in self.stores}
        self.issue_homes(addresses, {"agent": self.hosts, "worker": self.workers, "reader": READERS}, agent_settings,
                         store_settings)

    def start_reader_links(self, round_trip_ms: float, link_rate: float) -> None:
        """Gives each reader a link of its own to the stores. link_rate is in MB/s."""
        for reader in READERS:
            text, routes = (self.directory / "admin" / "reprise.toml").read_text(), []
            for index, store in enumerate(self.stores):
                store_address = f"{get_address(store)}:{STORE_PORT}"
                proxy_address = f"127.0.0.1:{get_counter_port(reader) + 1 + index}"
                text = text.replace(store_address, proxy_address)
                routes.append(f"{proxy_address}={store_address}")
            (self.directory / reader / "reprise.toml").write_text(text)
            self.start_daemon(f"{reader}.link", ["delayproxy", f"-round-trip={round_trip_ms}ms", f"-rate={link_rate}",
                                                 f"-counter=127.0.0.1:{get_counter_port(reader)}", *routes])
            if not wait_until(lambda: fetch_url("127.0.0.1", get_counter_port(reader), "/"), 60):
                raise TimeoutError(f"the link of {reader} is not ready after 60 s")

    def read_received_bytes(self, reader: str) -> int:
        return int(fetch_url("127.0.0.1", get_counter_port(reader), "/", timeout=60) or 0)

    def create_router(self) -> None:
        self.run_shell("mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs -o mode=755 tmpfs /run; mkdir /run/{lock,sshd};"
                       "ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")

    def start_nodes(self, hosts: list[str]) -> None:
        for nodes in (self.stores, hosts + self.workers):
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


def get_counter_port(reader: str) -> int:
    return 8000 + 100 * READERS.index(reader)


def fetch_page(node: str, path: str) -> str | None:
    return fetch_url(get_address(node), METRICS_PORT, path)


def wait_until_ready(node: str, timeout: float) -> bool:
    return wait_until(lambda: fetch_page(node, "/health") is not None, timeout)
