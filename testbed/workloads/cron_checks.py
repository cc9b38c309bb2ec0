"""Checks the runs of the cron fleet against what its jobs printed."""
import collections
import concurrent.futures
import json
import os
import re
import time
from typing import Any

from .cron import Start
from .cron_bugs import find_cause
from .cron_listings import FINAL_STATES, LISTING_INTERVAL, Listing, check_listings, find_first_results, read_listing
from .faults import Injector, Interval, overlaps_any
from .fleet import Fleet
from .outputs import list_different_outputs
from .report import Report

# Seconds for which record waits for an agent that restarts.
RESTART_TIMEOUT = 2
DEFAULT_RETENTION = 72 * 3600
# Seconds for the runs to end, and with a short retention to expire after two periods.
SETTLE_TIMEOUT = 120


def classify_row(start: Start, row: dict[str, Any] | None, outages: list[Interval]) -> str:
    """Only an outage of the agent excuses a refusal, and even then the run must be listed, with a gap."""
    if row is None:
        return "missing"
    long_outages = [(begin, end) for begin, end in outages if end - begin >= RESTART_TIMEOUT]
    is_excused = overlaps_any(long_outages, start.start_time, start.end_time)
    if row["gap_count"] and row["state"] == "unknown" and not row["access_count"]:
        return "refused in an outage" if is_excused else "refused"
    if row["state"] != ("failed" if start.exit_status else "succeeded"):
        return f"wrongly {row['state']}"
    if row["gap_count"] == 1 and start.wrapper == "sudo" and is_excused:  # its step is admitted by itself
        return "refused in an outage"
    return "with a gap" if row["gap_count"] else "recorded"


def list_until_settled(fleet: Fleet, listings: list[Listing], retention: int | None, report: Report) -> None:
    """Appends listings until no run is running and, with a retention, none is left to expire."""
    deadline = time.time() + SETTLE_TIMEOUT + 2 * (retention or 0)
    while True:
        listings.append(listing := read_listing(fleet))
        pending = [row["run"] for row in listing.rows_by_label.values()
                   if row["state"] in ("running", "lost") or retention and row["expires"]]
        if listing.is_complete() and not pending or time.time() > deadline:
            break
        time.sleep(LISTING_INTERVAL)
    report.add_result(listing.is_complete() and not pending and listing.row_count == len(listing.rows_by_label),
                      f"{listing.row_count} runs with {len(listing.rows_by_label)} labels;"
                      f" yet to end or to expire: {pending[:3]} {listing.warnings}")


def check_states(listings: list[Listing], starts: list[Start], may_expire: bool, injector: Injector,
                 report: Report) -> None:
    """Sets the run of each start that was admitted and has not expired."""
    last_rows = listings[-1].rows_by_label
    rows_by_label = {label: row for listing in listings if may_expire and listing.is_complete()
                     for label, row in listing.rows_by_label.items() if row["state"] in FINAL_STATES} | last_rows
    labels_by_class = collections.defaultdict(list)
    for start in starts:
        hosts_by_label = {f"job={start.job}": start.target_host}
        if start.wrapper == "ssh":
            hosts_by_label[f"runner={start.job}"] = start.host
        for label, host in hosts_by_label.items():
            labels_by_class[classify_row(start, rows_by_label.get(label), injector.outages[host])].append(label)
        row = last_rows.get(f"job={start.job}")
        has_refused_step = row and row["gap_count"] and start.wrapper == "sudo"
        start.run = row["run"] if row and row["access_count"] and not has_refused_step else None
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


def check_causal_sets(fleet: Fleet, starts: list[Start], listings: list[Listing], report: Report) -> None:
    """Some start of each failure's other side must stay, if all were still listed together with the failure."""
    first_listings, unkept, checked_count = find_first_results(listings), [], 0
    for failure in (start for start in starts if start.exit_status and start.run):
        others, listing = find_cause(fleet, failure, starts)[1], first_listings.get(f"job={failure.job}")
        if others and listing and all(f"job={other.job}" in listing.rows_by_label for other in others):
            checked_count += 1
            unkept += [] if any(f"job={other.job}" in listings[-1].rows_by_label for other in others) else [failure.run]
    expired_count = len(first_listings.keys() - listings[-1].rows_by_label.keys())
    report.add_result(bool(checked_count and expired_count) and not unkept,
                      f"{expired_count} runs have expired, and {len(unkept)} of {checked_count} failures have lost"
                      f" their other side {unkept[:3]}")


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
    elif start.wrapper == "sudo":  # no replay has the output of sudo itself
        error_text = re.sub(r"\Asudo: unable to resolve host .*\n", "", start.read_output(fleet, "stderr"))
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


def check_starts(fleet: Fleet, starts: list[Start], listings: list[Listing], retention: int | None,
                 injector: Injector, report: Report) -> None:
    list_until_settled(fleet, listings, retention, report)
    check_listings(listings, starts, retention or DEFAULT_RETENTION, injector, report)
    check_states(listings, starts, bool(retention), injector, report)
    check_failures(fleet, starts, report)
    if retention:
        check_causal_sets(fleet, starts, listings, report)
    check_replays(fleet, starts, report)
