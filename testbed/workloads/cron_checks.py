"""Checks the runs of the cron fleet against what its jobs printed."""
import collections
import concurrent.futures
import json
import os
import re
from typing import Any

from .cron import Start
from .cron_bugs import find_cause
from .faults import Injector
from .fleet import Fleet
from .outputs import list_different_outputs
from .processes import wait_until
from .report import Report


def classify_row(start: Start, row: dict[str, Any] | None, outages: list[tuple[float, float]]) -> str:
    """Only an outage excuses a refusal, and even then the run must be listed, with a gap."""
    if row is None:
        return "missing"
    if row["gap_count"] and row["state"] == "unknown" and not row["access_count"]:
        is_excused = any(begin < start.end_time and start.start_time < end for begin, end in outages)
        return "refused in an outage" if is_excused else "refused"
    if row["state"] != ("failed" if start.exit_status else "succeeded"):
        return f"wrongly {row['state']}"
    return "with a gap" if row["gap_count"] else "recorded"


def check_listing(fleet: Fleet, starts: list[Start], injector: Injector, report: Report) -> None:
    """Sets the run of each start that was admitted."""
    wait_until(lambda: all(row["state"] != "running" for row in list(fleet.read_rows("ls"))), 120)
    rows = list(fleet.read_rows("ls"))
    rows_by_label = {label: row for row in rows for label in row["labels"]}
    report.add_result(len(rows) == len(rows_by_label), f"{len(rows)} runs with {len(rows_by_label)} labels")
    labels_by_class = collections.defaultdict(list)
    for start in starts:
        hosts_by_label = {f"job={start.job}": start.target_host}
        if start.wrapper == "ssh":
            hosts_by_label[f"runner={start.job}"] = start.host
        for label, host in hosts_by_label.items():
            labels_by_class[classify_row(start, rows_by_label.get(label), injector.outages[host])].append(label)
        row = rows_by_label.get(f"job={start.job}")
        start.run = row["run"] if row and row["access_count"] else None
    for name, labels in labels_by_class.items():
        report.add_result(name in ("recorded", "refused in an outage"), f"{len(labels)} {name}, such as {labels[0]}")


def check_failures(fleet: Fleet, starts: list[Start], report: Report) -> None:
    """Writes the true cause of each failure to results/failures.jsonl."""
    counts: collections.Counter[str] = collections.Counter()
    with open(fleet.directory / "results" / "failures.jsonl", "w") as file:
        for failure in (start for start in starts if start.exit_status):
            bug, other_starts = find_cause(fleet, failure, starts)
            if not bug or not other_starts:
                report.add_result(False, f"no bug explains {failure}: {failure.read_output(fleet, 'stderr')[-500:]}")
                continue
            counts[bug.name] += 1
            row = {"run": failure.run, "bug": bug.name, "other_runs": [start.run for start in other_starts]}
            print(json.dumps(row), file=file)
    print(f"{counts.total()} failures by bug: {dict(counts)}", flush=True)


def replay_start(fleet: Fleet, start: Start) -> str | None:
    """Returns an error, or None if the replay had the same output and exit status."""
    output_directory = fleet.directory / "results" / start.job
    result = fleet.run_reprise("replay", str(start.run), "--strict", "--json",
                               "--output-directory", str(output_directory))
    if result.returncode:
        return f"{start.run}: exit status {result.returncode}: {(result.stdout + result.stderr)[-500:]}"
    for path in list(output_directory.iterdir()):
        path.rename(path.with_stem(start.job))
    exit_status = json.loads(result.stdout.splitlines()[-1])["processes"][0]["exit_status"]
    if start.wrapper == "ssh":  # without syslog, a refusal of the runner is reported in the job's standard error
        error_text = re.sub(r"\Areprise: \S+ of run \S+ runs unrecorded: .*\n", "", start.read_output(fleet, "stderr"))
        (fleet.directory / "original" / f"{start.job}.stderr").write_text(error_text)
    different = list_different_outputs(fleet, output_directory, [start.job])
    if different or exit_status != start.exit_status:
        return f"{start.run}: the script exited with {exit_status}, different outputs {different}"
    return None


def check_replays(fleet: Fleet, starts: list[Start], report: Report) -> None:
    """Replays every failure, and one passing start of each script with each wrapper."""
    recorded = [start for start in starts if start.run]
    passed = {(start.script, start.wrapper): start for start in recorded if not start.exit_status}
    selections = {"failed": [start for start in recorded if start.exit_status], "passing": list(passed.values())}
    for label, selected in selections.items():
        with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            errors = list(filter(None, executor.map(lambda start: replay_start(fleet, start), selected)))
        report.add_result(not errors, f"{len(selected) - len(errors)} of {len(selected)} {label} starts"
                                      f" replay identically {errors[:3]}")


def check_starts(fleet: Fleet, starts: list[Start], injector: Injector, report: Report) -> None:
    check_listing(fleet, starts, injector, report)
    check_failures(fleet, starts, report)
    check_replays(fleet, starts, report)
