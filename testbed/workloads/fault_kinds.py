"""Faults of an emulated fleet. Each is a context manager, which afterwards starts the nodes that it has killed."""
import contextlib
import os
import signal
import subprocess
import threading
import uuid
from typing import Iterator

from .fleet import Fleet, get_address

FOLLOWER_FLAG, TASKS_FLAG, SUMMARIES_FLAG = "--follow=", "--run-tasks", "--summarize"
# Seconds between two kills of kill_store_children.
KILL_INTERVAL = 3


@contextlib.contextmanager
def kill_node(fleet: Fleet, node: str) -> Iterator[None]:
    fleet.kill_node(node)
    yield
    fleet.start_node(node)


@contextlib.contextmanager
def wipe_node(fleet: Fleet, node: str) -> Iterator[None]:
    fleet.wipe_node(node)
    yield
    fleet.start_node(node)


@contextlib.contextmanager
def pause_node(fleet: Fleet, node: str) -> Iterator[None]:
    fleet.signal_node(node, signal.SIGSTOP)
    yield
    fleet.signal_node(node, signal.SIGCONT)


@contextlib.contextmanager
def back_up_store(fleet: Fleet, store: str) -> Iterator[None]:
    with kill_node(fleet, store):
        fleet.run_shell(f"cp -a {store}/data {store}/backup")
        yield


@contextlib.contextmanager
def roll_back_store(fleet: Fleet, store: str) -> Iterator[None]:
    """Restores the disk that back_up_store has copied."""
    with wipe_node(fleet, store):
        fleet.run_shell(f"mv {store}/backup {store}/data")
        yield


def signal_processes(pids_by_store: dict[str, list[int]], signal_number: int) -> None:
    for pids in pids_by_store.values():
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)


@contextlib.contextmanager
def kill_store_children(fleet: Fleet, flag: str) -> Iterator[None]:
    """Kills the children of the stores that have flag, every KILL_INTERVAL seconds."""
    def kill_repeatedly() -> None:
        signal_processes(fleet.find_store_children(flag), signal.SIGKILL)
        while not is_finished.wait(KILL_INTERVAL):
            signal_processes(fleet.find_store_children(flag), signal.SIGKILL)
    is_finished = threading.Event()
    threading.Thread(target=kill_repeatedly, daemon=True).start()
    yield
    is_finished.set()


@contextlib.contextmanager
def pause_store_children(fleet: Fleet, flag: str) -> Iterator[None]:
    pids_by_store = fleet.find_store_children(flag)
    signal_processes(pids_by_store, signal.SIGSTOP)
    yield
    signal_processes(pids_by_store, signal.SIGCONT)


@contextlib.contextmanager
def limit_bandwidth(fleet: Fleet, store: str, rate: str) -> Iterator[None]:
    fleet.run_shell(f"tc qdisc add dev {store} root tbf rate {rate} burst 64k latency 400ms")
    yield
    fleet.run_shell(f"tc qdisc del dev {store} root")


@contextlib.contextmanager
def drop_packets(fleet: Fleet, *conditions: str) -> Iterator[None]:
    table = f"ip faults{uuid.uuid4().hex}"
    fleet.run_shell(f"nft add table {table};"
                    f"nft add chain {table} packets '{{ type filter hook postrouting priority 0; }}';"
                    + "".join(f"nft add rule {table} packets '{condition}' drop;" for condition in conditions))
    yield
    fleet.run_shell(f"nft delete table {table}")


def format_address_set(nodes: list[str]) -> str:
    return "{ " + ", ".join(map(get_address, nodes)) + " }"


@contextlib.contextmanager
def partition_nodes(fleet: Fleet, nodes: list[str], others: list[str] | None = None) -> Iterator[None]:
    """Drops the packets between nodes and others, which by default are all other addresses."""
    inside = format_address_set(nodes)
    outside = format_address_set(others) if others else f"!= {inside}"
    with drop_packets(fleet, f"ip saddr {inside} ip daddr {outside}", f"ip saddr {outside} ip daddr {inside}"):
        yield


@contextlib.contextmanager
def delay_syncs(fleet: Fleet, store: str, delay: str) -> Iterator[None]:
    command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(fleet.daemons[store].pid),
               "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={delay}"]
    with subprocess.Popen(command) as tracer:
        try:
            yield
        finally:
            tracer.terminate()
