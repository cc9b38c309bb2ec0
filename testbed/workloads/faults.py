"""Schedules of faults. None of them may cost an event of an admitted script."""
import concurrent.futures
import contextlib
import itertools
import random
import threading
import time
from typing import Callable, ContextManager, Iterator

from .fault_kinds import (FOLLOWER_FLAG, SUMMARIES_FLAG, TASKS_FLAG, back_up_store, delay_syncs, drop_packets,
                          kill_node, kill_store_children, limit_bandwidth, partition_nodes, pause_node,
                          pause_store_children, roll_back_store, wipe_node)
from .fleet import Fleet, get_address, wait_until_ready
from .metrics import Phase, Sampler, read_agent_metrics
from .processes import wait_until
from .report import Report

SCHEDULES = ("none", "crashes", "degradation", "all-roles", "outage")
RECOVERY_TIMEOUT = 300
# Seconds after an outage of the stores within which all that was spooled must be saved.
MAX_SAVE_DELAY = 120
Interval = tuple[float, float]


def overlaps_any(intervals: list[Interval], start_time: float, end_time: float) -> bool:
    return any(begin < end_time and start_time < end for begin, end in intervals)


class Injector:
    def __init__(self, fleet: Fleet, schedule: str, duration: float, seed: int, report: Report) -> None:
        self.fleet, self.schedule, self.duration, self.seed, self.report = fleet, schedule, duration, seed, report
        self.sampler = Sampler(fleet)
        self.start_time = 0.0
        # For each host, the intervals of time.time() in which its agent was down or paused.
        self.outages: dict[str, list[Interval]] = {host: [] for host in fleet.hosts}
        # Those in which some group had no quorum, and in which a host could not reach the stores.
        self.quorum_outages: list[Interval] = []
        self.partitions: dict[str, list[Interval]] = {host: [] for host in fleet.hosts}

    @contextlib.contextmanager
    def run_schedule(self) -> Iterator[None]:
        """Injects the faults while the body runs, and then waits until every node has recovered."""
        schedules: dict[str, list[Callable[[], None]]] = {
            "none": [], "crashes": [self.crash_stores, self.crash_agents], "degradation": [self.degrade_stores],
            "all-roles": [self.fail_stores, self.fail_agents, self.fail_workers], "outage": [self.partition_stores]}
        self.start_time, is_finished = time.monotonic(), threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            sampling = executor.submit(self.sampler.sample_until, is_finished)
            injections = [executor.submit(inject) for inject in schedules[self.schedule]]
            try:
                yield
                for injection in injections:
                    injection.result()
            finally:
                is_finished.set()
        sampling.result()
        self.sampler.print_summary()

    def sleep_until(self, fraction: float) -> None:
        time.sleep(max(0, self.start_time + fraction * self.duration - time.monotonic()))

    def inject_fault(self, label: str, duration: float, *faults: ContextManager[None],
                     breaks_quorum: bool = False) -> None:
        self.sampler.phases.append(Phase(label))
        fault_time = time.time()
        with contextlib.ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault)
            time.sleep(duration)
        end_time = time.monotonic()
        is_ready = all(wait_until_ready(store, RECOVERY_TIMEOUT) for store in self.fleet.stores)
        self.report.add_result(is_ready, f"{label}: recovery took {time.monotonic() - end_time:.1f} s")
        self.sampler.phases.append(Phase("no fault of a store"))
        if breaks_quorum:
            self.quorum_outages.append((fault_time, time.time()))

    def crash_stores(self) -> None:
        fleet, generator = self.fleet, random.Random(self.seed)
        for fraction, create_fault, targets_follower in [
                (0.07, kill_node, False), (0.16, pause_node, False), (0.25, kill_node, True),
                (0.38, wipe_node, False), (0.5, wipe_node, True), (0.64, pause_node, True),
                (0.77, wipe_node, False), (0.98, kill_node, False)]:
            self.sleep_until(fraction)
            followers = fleet.find_store_children(FOLLOWER_FLAG)
            candidates = [store for store in fleet.stores if (store in followers) == targets_follower]
            store = generator.choice(candidates or fleet.stores)
            label = create_fault.__name__.replace("_node", f" {store}") + " (follower)" * (store in followers)
            self.inject_fault(label, self.duration / 20, create_fault(fleet, store))

    def crash_agents(self) -> None:
        generator = random.Random(self.seed)
        self.sleep_until(1 / 15)
        while time.monotonic() < self.start_time + self.duration:
            host, crash_time = generator.choice(self.fleet.hosts), time.time()
            self.fleet.kill_node(host)
            time.sleep(min(generator.choice((0, 0, 3, 10)), self.duration / 10))
            self.fleet.start_node(host)
            if not wait_until_ready(host, RECOVERY_TIMEOUT):
                self.report.add_result(False, f"the agent of {host} is not ready after {RECOVERY_TIMEOUT} s")
            self.outages[host].append((crash_time, time.time()))
            time.sleep(min(15, self.duration / 4))

    def degrade_stores(self) -> None:
        fleet = self.fleet
        first, second, third = fleet.stores[-3:]
        faults = {
            "link of 1 Mbit/s": [limit_bandwidth(fleet, "store1", "1mbit")],
            "fsync of 2 s": [delay_syncs(fleet, "store2", "2s")],
            "a store sends nothing": [drop_packets(fleet, f"ip saddr {get_address(first)}")],
            "30% packet loss": [drop_packets(fleet, f"ip daddr {get_address(second)} numgen random mod 100 lt 30")],
            "one store down, one slow": [kill_node(fleet, "store1"), delay_syncs(fleet, "store3", "500ms")],
            "two stores down": [kill_node(fleet, first), kill_node(fleet, third)]}
        for index, (label, concurrent_faults) in enumerate(faults.items()):
            self.sleep_until((index + 0.3) / len(faults))
            self.inject_fault(label, self.duration / 12, *concurrent_faults, breaks_quorum=len(concurrent_faults) > 1)

    def partition_follower_store(self) -> ContextManager[None]:
        stores = list(self.fleet.find_store_children(FOLLOWER_FLAG)) or self.fleet.stores
        return partition_nodes(self.fleet, stores[:1])

    def fail_stores(self) -> None:
        """Each row has a label, a share of the duration, whether a group loses its quorum, and the faults."""
        fleet, first_group, last_group = self.fleet, self.fleet.stores[:3], self.fleet.stores[-3:]
        rows: list[tuple[str, float, bool, Callable[[], list[ContextManager[None]]]]] = [
            ("partition all stores", 0.07, True, lambda: [partition_nodes(fleet, fleet.stores)]),
            ("back up a store", 0, False, lambda: [back_up_store(fleet, first_group[1])]),
            ("kill tasks and summaries", 0.06, False,
             lambda: [kill_store_children(fleet, flag) for flag in (TASKS_FLAG, SUMMARIES_FLAG)]),
            ("kill the first group", 0.05, True, lambda: [kill_node(fleet, store) for store in first_group]),
            ("partition the follower's store", 0.09, False, lambda: [self.partition_follower_store()]),
            ("pause tasks and summaries", 0.06, False,
             lambda: [pause_store_children(fleet, flag) for flag in (TASKS_FLAG, SUMMARIES_FLAG)]),
            ("pause the last group", 0.05, True, lambda: [pause_node(fleet, store) for store in last_group]),
            ("roll back a store", 0, False, lambda: [roll_back_store(fleet, first_group[1])]),
            ("pause the follower", 0.09, False, lambda: [pause_store_children(fleet, FOLLOWER_FLAG)]),
            ("partition the first group", 0.05, True, lambda: [partition_nodes(fleet, first_group)]),
            ("kill the follower", 0.02, False, lambda: [kill_store_children(fleet, FOLLOWER_FLAG)]),
            ("kill all, wipe one of each group", 0.01, True,
             lambda: [(kill_node if index % 3 else wipe_node)(fleet, store)
                      for index, store in enumerate(fleet.stores)])]
        for label, share, breaks_quorum, create_faults in rows:
            time.sleep(self.duration / 30)
            self.inject_fault(label, share * self.duration, *create_faults(), breaks_quorum=breaks_quorum)

    def fail_agents(self) -> None:
        fleet, generator = self.fleet, random.Random(self.seed)
        for create_fault, duration in itertools.cycle([(kill_node, 0), (None, 20), (pause_node, 4), (kill_node, 4)]):
            time.sleep(self.duration / 25)
            if time.monotonic() + duration > self.start_time + self.duration:
                return
            host, fault_time = generator.choice(fleet.hosts), time.time()
            with create_fault(fleet, host) if create_fault else partition_nodes(fleet, [host], fleet.stores):
                time.sleep(duration)
            # Without a quorum an agent is not ready, but admits scripts.
            if not wait_until(lambda: read_agent_metrics(host), RECOVERY_TIMEOUT):
                self.report.add_result(False, f"the agent of {host} has no metrics after {RECOVERY_TIMEOUT} s")
            (self.outages if create_fault else self.partitions)[host].append((fault_time, time.time()))

    def fail_workers(self) -> None:
        fleet, generator = self.fleet, random.Random(self.seed)
        for create_fault in itertools.cycle([kill_node, pause_node, wipe_node, None]):
            time.sleep(self.duration / 25)
            if time.monotonic() > self.start_time + 0.95 * self.duration:
                return
            worker = generator.choice(fleet.workers)
            with create_fault(fleet, worker) if create_fault else partition_nodes(fleet, [worker]):
                time.sleep(self.duration / 20)

    def partition_stores(self) -> None:
        """No store is reachable for 90% of the duration."""
        self.sleep_until(0.05)
        self.inject_fault("partition all stores", 0.9 * self.duration, partition_nodes(self.fleet, self.fleet.stores),
                          breaks_quorum=True)
        end_time, hosts = time.monotonic(), self.fleet.hosts
        is_saved = wait_until(lambda: all(read_agent_metrics(host).get("spool_bytes") == 0 for host in hosts),
                              MAX_SAVE_DELAY)
        self.report.add_result(is_saved, f"waited {time.monotonic() - end_time:.1f} s for empty spools")
