"""Statistics of the samples in the machines' results."""
import collections
import math
from typing import Any, Iterable

Results = dict[str, Any]
Interval = tuple[float, float]


def get_quantile(values: Iterable[float], fraction: float) -> float:
    """Returns the least value that fraction of the values do not exceed."""
    ordered = sorted(value for value in values if not math.isnan(value))
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else math.nan


def list_samples(machine: Results, interval: Interval, key: str = "time") -> list[dict[str, Any]]:
    return [row for row in machine.get("samples", []) if key in row and interval[0] <= row["time"] <= interval[1]]


def get_rate(machine: Results, interval: Interval, key: str) -> float:
    """Returns a counter's increase per second. One of the daemon begins at 0 after its restart."""
    samples, increase = list_samples(machine, interval, key), 0.0
    for previous, sample in zip(samples, samples[1:]):
        is_reset = key.endswith("_seconds") and previous["pid"] != sample["pid"]
        increase += sample[key] - (0 if is_reset else previous[key])
    return increase / (samples[-1]["time"] - samples[0]["time"]) if len(samples) > 1 else math.nan


def get_peak(machine: Results, interval: Interval, key: str) -> float:
    return max((sample[key] for sample in list_samples(machine, interval, key)), default=math.nan)


def sum_metrics(machines: list[Results], intervals: list[Interval]) -> dict[str, float]:
    """Returns the increase of each metric between all consecutive samples that overlap one of the intervals."""
    totals: dict[str, float] = collections.defaultdict(float)
    for machine in machines:
        samples = list_samples(machine, (0, math.inf), "metrics")
        for previous, sample in zip(samples, samples[1:]):
            if any(previous["time"] < end and start < sample["time"] for start, end in intervals):
                base = previous["metrics"] if previous["pid"] == sample["pid"] else {}
                for name, value in sample["metrics"].items():
                    totals[name] += value - base.get(name, 0)
    return totals
