"""The schedule `outages`: faults of whole groups, followers, agents and workers, which overlap each other."""
import contextlib
import itertools
import os
import random
import shutil
import signal
import threading
import time
from typing import Callable, ContextManager, Iterator

from .faults import RECOVERY_TIMEOUT, Injector, kill_store, pause_store, wipe_store
from .fleet import GATEWAY, Fleet, get_address, wait_until_ready
from .processes import list_child_pids

SCHEDULE = "outages"
TABLE_NUMBERS = itertools.count()
# These faults work on a node of any role.
kill_node, pause_node, wipe_node = kill_store, pause_store, wipe_store


@contextlib.contextmanager
def partition_nodes(fleet: Fleet, nodes: list[str], peers: list[str] | None = None,
                    is_one_way: bool = False) -> Iterator[None]:
    """Drops packets from nodes to peers, and back unless is_one_way. The default peers include the readers."""
    table, sources = f"ip partition{next(TABLE_NUMBERS)}", ",".join(map(get_address, nodes))
    targets = ",".join(map(get_address, peers)) if peers else f"{GATEWAY}/16"
    directions = [(sources, targets)] if is_one_way else [(sources, targets), (targets, sources)]
    rules = "".join(f"ip saddr {{ {source} }} ip daddr {{ {target} }} drop; " for source, target in directions)
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rules}}}; "
                     for hook in ("prerouting", "postrouting"))
    fleet.run_shell(f"nft 'table {table} {{ {chains}}}'")
    yield
    fleet.run_shell(f"nft delete table {table}")


@contextlib.contextmanager
def copy_disk(fleet: Fleet, node: str) -> Iterator[None]:
    """Kills the node, and copies its data directory for restore_disk or restore_spool."""
    with kill_node(fleet, node):
        fleet.run_shell(f"rm -rf {node}/old; cp -a {node}/data {node}/old")
        yield


@contextlib.contextmanager
def restore_disk(fleet: Fleet, store: str) -> Iterator[None]:
    with wipe_node(fleet, store):
        shutil.move(fleet.directory / store / "old", fleet.directory / store / "data")
        yield


@contextlib.contextmanager
def restore_spool(fleet: Fleet, host: str) -> Iterator[None]:
    """Adds the old files to the spool, so that no unsaved event is lost."""
    with kill_node(fleet, host):
        fleet.run_shell(f"cp -au {host}/old/. {host}/data")
        yield


@contextlib.contextmanager
def signal_followers(fleet: Fleet, signal_number: int) -> Iterator[None]:
    """Signals the children of all stores once per second: those that follow runs and those that index starts."""
    is_finished = threading.Event()

    def signal_children(number: int) -> None:
        for store in fleet.stores:
            for pid in list_child_pids(fleet.daemons[store].pid):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def signal_repeatedly() -> None:
        while not is_finished.is_set():
            signal_children(signal_number)
            is_finished.wait(1)

    thread = threading.Thread(target=signal_repeatedly, daemon=True)
    thread.start()
    yield
    is_finished.set()
    thread.join()
    signal_children(signal.SIGCONT)


class OutageInjector(Injector):
    def list_injections(self) -> list[Callable[[], None]]:
        return [self.fail_groups, self.fail_agents, self.fail_workers]

    def is_running(self) -> bool:
        return time.monotonic() < self.start_time + self.duration

    def add_outage(self, hosts: list[str], start_time: float) -> None:
        for host in hosts:
            if not wait_until_ready(host, RECOVERY_TIMEOUT):
                self.report.add_result(False, f"the agent of {host} is not ready after {RECOVERY_TIMEOUT} s")
            self.outages[host].append((start_time, time.time()))

    def fail_groups(self) -> None:
        """Only the fault of all stores excuses a refusal, because the others leave one group healthy."""
        fleet, generator = self.fleet, random.Random(self.seed)
        groups = [generator.sample(fleet.stores[index:index + 3], 3) for index in range(0, len(fleet.stores), 3)]
        first, second = generator.sample(groups, 2)
        faults: dict[str, list[ContextManager[None]]] = {
            "kill a group": [kill_node(fleet, store) for store in first],
            "pause a group": [pause_node(fleet, store) for store in second],
            "partition a group": [partition_nodes(fleet, first)],
            "drop the replies of a group": [partition_nodes(fleet, second, is_one_way=True)],
            "partition the stores from each other": [partition_nodes(fleet, fleet.stores, fleet.stores)],
            "wipe a store and kill its peer": [wipe_node(fleet, second[1]), kill_node(fleet, second[2])],
            "wipe a store of each group": [wipe_node(fleet, group[2]) for group in groups],
            "restore an old disk in each group": [restore_disk(fleet, group[0]) for group in groups],
            "kill the followers": [signal_followers(fleet, signal.SIGKILL)],
            "pause the followers": [signal_followers(fleet, signal.SIGSTOP)],
            "kill all stores": [kill_node(fleet, store) for store in fleet.stores]}
        self.sleep_until(0.04)
        self.inject_fault("copy a disk in each group", 0, *[copy_disk(fleet, group[0]) for group in groups])
        for index, label in enumerate(generator.sample(list(faults), len(faults))):
            self.sleep_until((index + 1) / (len(faults) + 0.5))
            fault_time = time.time()
            self.inject_fault(f"{time.strftime('%T')} {label}", self.duration / 20, *faults[label])
            if label == "kill all stores":
                self.add_outage(fleet.hosts, fault_time)

    def fail_agents(self) -> None:
        fleet, generator, duration = self.fleet, random.Random(self.seed), self.duration / 40
        while self.is_running():
            host = generator.choice(fleet.hosts)
            for faults in ([partition_nodes(fleet, [host], fleet.stores), copy_disk(fleet, host)],
                           [pause_node(fleet, host)], [restore_spool(fleet, host)]):
                time.sleep(generator.uniform(1, 3) * duration)
                if not self.is_running():
                    return
                fault_time = time.time()
                with contextlib.ExitStack() as stack:
                    for fault in faults:
                        stack.enter_context(fault)
                        time.sleep(duration)
                self.add_outage([host], fault_time)

    def fail_workers(self) -> None:
        fleet, generator = self.fleet, random.Random(self.seed)
        while self.is_running():
            wiped, paused, partitioned = generator.sample(fleet.workers, 3)
            for fault in (wipe_node(fleet, wiped), pause_node(fleet, paused), partition_nodes(fleet, [partitioned])):
                with fault:
                    time.sleep(self.duration / 30 * self.is_running())
