"""Samples the agents' metrics and the nodes' memory, and summarizes them for each phase of a fault schedule."""
import collections
import dataclasses
import math
import re
import threading

from .fleet import Fleet, fetch_page
from .processes import read_descendant_memory_mib, read_memory_mib

SAMPLE_INTERVAL = 2
AGENT_PREFIX = "reprise_agent_"


@dataclasses.dataclass
class Phase:
    name: str
    counters: dict[str, float] = dataclasses.field(default_factory=lambda: collections.defaultdict(float))
    peak_mib: dict[str, float] = dataclasses.field(default_factory=lambda: collections.defaultdict(float))

    def format_summary(self) -> str:
        memory = ", ".join(f"{role} {size:.0f}" for role, size in self.peak_mib.items())
        return (f"{self.name:34} {self.counters['accesses_total']:9.0f} accesses;"
                f" save p50 <= {get_save_delay(self.counters, 0.5)} s, p99 <= {get_save_delay(self.counters, 0.99)} s;"
                f" {self.counters['refusals_total']:.0f} refused,"
                f" {self.counters['dropped_accesses_total']:.0f} dropped; MiB: {memory}")


def get_save_delay(metrics: dict[str, float], fraction: float) -> float:
    """Returns the upper bound, in seconds, of the histogram bucket that has the quantile."""
    buckets = sorted((float(match[1]), count) for name, count in metrics.items()
                     if (match := re.search(r'save_delay.*le="(.*)"', name)))
    return next((bound for bound, count in buckets if count and count >= fraction * buckets[-1][1]), math.nan)


def read_agent_metrics(host: str) -> dict[str, float]:
    lines = [line for line in (fetch_page(host, "/metrics") or "").splitlines() if line.startswith(AGENT_PREFIX)]
    return {key.removeprefix(AGENT_PREFIX): float(value) for key, value in (line.rsplit(" ", 1) for line in lines)}


class Sampler:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.phases = [Phase("no fault")]
        # By PID, because the counters of a restarted agent begin at 0.
        self.previous_metrics: dict[int, dict[str, float]] = {}

    def sample_until(self, is_finished: threading.Event) -> None:
        while not is_finished.wait(SAMPLE_INTERVAL):
            self.add_sample(self.phases[-1])

    def add_sample(self, phase: Phase) -> None:
        agent_pids = {host: self.fleet.daemons[host].pid for host in self.fleet.hosts}
        for host, pid in agent_pids.items():
            metrics, previous = read_agent_metrics(host), self.previous_metrics.setdefault(pid, {})
            if self.fleet.daemons[host].pid == pid:
                for key, value in metrics.items():
                    phase.counters[key] += value - previous.get(key, 0)
                previous.update(metrics)
        store_pids = [self.fleet.daemons[store].pid for store in self.fleet.stores]
        sizes_by_role = {"agent": map(read_memory_mib, agent_pids.values()), "store": map(read_memory_mib, store_pids),
                         "follower": map(read_descendant_memory_mib, store_pids)}
        for role, sizes in sizes_by_role.items():
            phase.peak_mib[role] = max(phase.peak_mib[role], *sizes)

    def print_summary(self) -> None:
        for phase in self.phases:
            if phase.peak_mib:
                print(phase.format_summary(), flush=True)
