"""Schedules of faults of the stores and agents. None of them may cost an event of an admitted script."""
import concurrent.futures
import contextlib
import random
import signal
import subprocess
import threading
import time
from typing import Callable, ContextManager, Iterator

from .fleet import Fleet, get_address, wait_until_ready
from .metrics import Phase, Sampler
from .processes import read_descendant_memory_mib
from .report import Report

SCHEDULES = ("none", "crashes", "degradation")
RECOVERY_TIMEOUT = 300


@contextlib.contextmanager
def kill_store(fleet: Fleet, store: str) -> Iterator[None]:
    fleet.kill_node(store)
    yield
    fleet.start_node(store)


@contextlib.contextmanager
def wipe_store(fleet: Fleet, store: str) -> Iterator[None]:
    fleet.wipe_store(store)
    yield
    fleet.start_node(store)


@contextlib.contextmanager
def pause_store(fleet: Fleet, store: str) -> Iterator[None]:
    fleet.signal_node(store, signal.SIGSTOP)
    yield
    fleet.signal_node(store, signal.SIGCONT)


@contextlib.contextmanager
def limit_bandwidth(fleet: Fleet, store: str, rate: str) -> Iterator[None]:
    fleet.run_shell(f"tc qdisc add dev {store} root tbf rate {rate} burst 64k latency 400ms")
    yield
    fleet.run_shell(f"tc qdisc del dev {store} root")


@contextlib.contextmanager
def drop_packets(fleet: Fleet, condition: str) -> Iterator[None]:
    fleet.run_shell("nft add table ip faults;"
                    "nft add chain ip faults packets '{ type filter hook postrouting priority 0; }';"
                    f"nft add rule ip faults packets {condition} drop")
    yield
    fleet.run_shell("nft delete table ip faults")


@contextlib.contextmanager
def delay_syncs(fleet: Fleet, store: str, delay: str) -> Iterator[None]:
    command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(fleet.daemons[store].pid),
               "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={delay}"]
    with subprocess.Popen(command) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


class Injector:
    def __init__(self, fleet: Fleet, schedule: str, duration: float, seed: int, report: Report) -> None:
        self.fleet, self.schedule, self.duration, self.seed, self.report = fleet, schedule, duration, seed, report
        self.sampler = Sampler(fleet)
        self.start_time = 0.0
        # For each host, the intervals of time.time() in which it may refuse a script.
        self.outages: dict[str, list[tuple[float, float]]] = {host: [] for host in fleet.hosts}

    @contextlib.contextmanager
    def run_schedule(self) -> Iterator[None]:
        """Injects the faults while the body runs, and then waits until every node has recovered."""
        schedules: dict[str, list[Callable[[], None]]] = {
            "none": [], "crashes": [self.crash_stores, self.crash_agents], "degradation": [self.degrade_stores]}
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

    def inject_fault(self, label: str, duration: float, *faults: ContextManager[None]) -> None:
        self.sampler.phases.append(Phase(label))
        with contextlib.ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault)
            time.sleep(duration)
        end_time = time.monotonic()
        is_ready = all(wait_until_ready(store, RECOVERY_TIMEOUT) for store in self.fleet.stores)
        self.report.add_result(is_ready, f"{label}: recovery took {time.monotonic() - end_time:.1f} s")
        self.sampler.phases.append(Phase("no fault of a store"))

    def crash_stores(self) -> None:
        fleet, generator = self.fleet, random.Random(self.seed)
        for fraction, create_fault, targets_follower in [
                (0.07, kill_store, False), (0.16, pause_store, False), (0.25, kill_store, True),
                (0.38, wipe_store, False), (0.5, wipe_store, True), (0.64, pause_store, True),
                (0.77, wipe_store, False), (0.98, kill_store, False)]:
            self.sleep_until(fraction)
            follower_mib = {store: read_descendant_memory_mib(fleet.daemons[store].pid) for store in fleet.stores}
            candidates = [store for store in fleet.stores if bool(follower_mib[store]) == targets_follower]
            store = generator.choice(candidates or fleet.stores)
            label = create_fault.__name__.replace("_store", f" {store}") + " (follower)" * bool(follower_mib[store])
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
            "one store down, one slow": [kill_store(fleet, "store1"), delay_syncs(fleet, "store3", "500ms")],
            "two stores down": [kill_store(fleet, first), kill_store(fleet, third)]}
        for index, (label, concurrent_faults) in enumerate(faults.items()):
            self.sleep_until((index + 0.3) / len(faults))
            fault_time = time.time()
            self.inject_fault(label, self.duration / 12, *concurrent_faults)
            if len(concurrent_faults) > 1:
                for host, outages in self.outages.items():
                    wait_until_ready(host, RECOVERY_TIMEOUT)
                    outages.append((fault_time, time.time()))
