"""Compares what the hosts have started with what the engineer has listed and replayed."""
import collections
import json
import lzma
import math
import re
import statistics
import sys
import time
from argparse import Namespace
from typing import Any

from ..report import Report
from .counters import Results, get_peak, get_quantile, get_rate, list_samples
from .steps import RESULTS_NAME

ROW_INTERVAL = 20
WINDOW_PATTERN = re.compile(r"(\S+) \((?:silent since|unsaved since|lost from) ([-\d :]+?)(?: to ([-\d :]+))?\)")


def print_load(name: str, jobs: list[dict[str, Any]], stores: list[Results]) -> None:
    first_time, last_time = min(job["time"] for job in jobs), max(job["time"] for job in jobs)
    durations = [job["end_time"] - job["time"] for job in jobs]
    print(f"\n## {name}\n\n{len(jobs)} starts within {last_time - first_time:.1f} s. The latest was"
          f" {max(job['time'] - job['due_time'] for job in jobs):.1f} s late. They took"
          f" {get_quantile(durations, 0.5):.2f} s, and {get_quantile(durations, 0.99):.2f} s at p99.\n\n"
          "| Second | Starts/s | Expiries/s | A store's cores; its children's | Its MB/s to disk | Most MiB"
          " | Longest delay of the index of the starts, s |\n" + "|---" * 7 + "|")
    expiries = [(int(second), count) for store in stores for second, count in store.get("expiries", {}).items()]
    for begin in range(int(first_time), int(last_time) + 3 * ROW_INTERVAL, ROW_INTERVAL):
        interval = (begin, begin + ROW_INTERVAL)
        own, children, written = (statistics.fmean(get_rate(store, interval, key) for store in stores)
                                  for key in ("own_seconds", "child_seconds", "written"))
        delays = [sample["metrics"].get("start_index_delay_seconds", 0)
                  for store in stores for sample in list_samples(store, interval, "metrics")]
        start_count = sum(begin <= job["time"] < interval[1] for job in jobs)
        expiry_count = sum(count for second, count in expiries if begin <= second < interval[1])
        print(f"| {begin - int(first_time)} | {start_count / ROW_INTERVAL:.0f} | {expiry_count / ROW_INTERVAL:.0f}"
              f" | {own:.2f}; {children:.2f} | {written / 1e6:.1f}"
              f" | {max(get_peak(store, interval, 'own_mib') for store in stores):.0f}"
              f" | {max(delays, default=0):.0f} |")


def classify_job(job: dict[str, Any], listings: list[dict[str, Any]]) -> str:
    """The last listing that began after the job's end decides, unless the run may have expired before it ended."""
    if job["refusal"] is not None:
        return "refused"
    expected = "failed" if job["exit_status"] else "succeeded"
    later = [listing for listing in listings if listing["time"] > job["end_time"]]
    for listing in reversed(later):
        if state := listing["states"].get(job["run"]):
            return "recorded" if state == expected else f"wrongly {state}"
        if job["exit_status"] or listing["end_time"] < job["time"] + listing["retention"]:
            return "missing"
    return "not listed before its expiry" if later else "not observed"


def list_losable_runs(machine: Results) -> set[str]:
    """A power loss is dated by the end of the last job before the host's recovery."""
    runs = set()
    for event in (row for row in machine.get("events", []) if row["kind"] == "power_loss"):
        earlier = [job for job in machine.get("jobs", []) if job["end_time"] < event["time"]]
        loss_time = max((job["end_time"] for job in earlier), default=0)
        runs |= {job["run"] for job in earlier if job["end_time"] >= loss_time - event["max_loss"]}
    return runs


def parse_windows(notices: str) -> list[tuple[str, float, float]]:
    """Returns each host that ls names, and the times between which it may have had unknown scripts."""
    def parse_time(text: str) -> float:
        return time.mktime(time.strptime(text, "%Y-%m-%d %H:%M:%S"))
    return [(host, parse_time(start), parse_time(end) + 1 if end else math.inf)
            for host, start, end in WINDOW_PATTERN.findall(notices)]


def judge_job(job: dict[str, Any], listings: list[dict[str, Any]], is_losable: bool, has_expired: bool) -> str:
    """A run that no listing has needs evidence: a store's log of its expiry, or a window of its host at its time."""
    label = classify_job(job, listings)
    is_absent = label == "missing" or label == "not listed before its expiry" and not has_expired
    is_in_window = any(host == job["host"] and start <= job["end_time"] and job["time"] <= end
                       for listing in listings[-1:] for host, start, end in listing["windows"])
    if is_losable and (is_absent and is_in_window or label.endswith("with a gap")):
        return "lost with its host"
    return "missing" if is_absent else label


def check_jobs(jobs: list[dict[str, Any]], losable_runs: set[str], expired_runs: set[str], engineer: Results,
               report: Report) -> None:
    runs_by_class = collections.defaultdict(list)
    for job in jobs:
        label = judge_job(job, engineer.get("listings", []), job["run"] in losable_runs, job["run"] in expired_runs)
        runs_by_class[label].append(job["refusal"] or job["run"])
    for label, runs in sorted(runs_by_class.items()):
        is_correct = label in ("recorded", "not listed before its expiry", "lost with its host")
        report.add_result(is_correct, f"{len(runs)} of {len(jobs)} starts: {label} {'' if is_correct else runs[:3]}")
    report.add_result("recorded" in runs_by_class, "some start was checked")
    lost_runs = set(runs_by_class["lost with its host"])
    outputs = {job["run"]: job["output"] for job in jobs if job["run"] not in lost_runs}
    replays = [replay for replay in engineer.get("replays", []) if replay["run"] in outputs]
    errors = [replay for replay in replays if replay["error"] or replay["output"] != outputs[replay["run"]]]
    report.add_result(bool(replays) and not errors,
                      f"{len(replays) - len(errors)} of {len(replays)} replays have the original output {errors[:2]}")


def print_report(options: Namespace) -> None:
    machines = [json.loads(lzma.decompress(path.read_bytes())) for path in options.results.glob(f"*/{RESULTS_NAME}")]
    jobs = [job for machine in machines for job in machine.get("jobs", [])]
    engineer = next((machine for machine in machines if machine["name"] == "engineer1"), None)
    if not jobs or not engineer:
        raise ValueError(f"the files {options.results}/*/{RESULTS_NAME} lack the hosts' starts or the first engineer")
    stores, report = [machine for machine in machines if machine["role"] == "store"], Report()
    for name in sorted({job["name"] for job in jobs}):
        print_load(name, [job for job in jobs if job["name"] == name], stores)
    print("\n| Command | Second | Seconds | Rows | Exit status |\n" + "|---" * 5 + "|")
    for row in engineer.get("listing_times", []):
        print(f"| {row['label']} | {row['time'] - min(job['time'] for job in jobs):.0f} | {row['seconds']}"
              f" | {row['row_count']} | {row['exit_status']} |")
    print()
    expired_runs = {run for store in stores for run in store["expired_runs"]}
    check_jobs(jobs, set().union(*map(list_losable_runs, machines)), expired_runs, engineer, report)
    sys.exit(bool(report.violation_count))
