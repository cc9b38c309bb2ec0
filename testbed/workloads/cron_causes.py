"""Checks that the runs which `why` names for a failure of the cron fleet outlast the retention period."""
import json
import re
import threading

from .cron import Start
from .cron_listings import LISTING_INTERVAL, Listing
from .fleet import Fleet
from .report import Report

# Seconds that a failure may take to be saved.
MARGIN = 2


def list_named_runs(fleet: Fleet, run: str) -> set[str] | None:
    """Returns the RUN of each NAME@RUN in the explanation of run, or None if there is no explanation."""
    result = fleet.run_reprise("why", run, "--experiments=false", "--json")
    return None if result.returncode else set(re.findall(r"@([\w.+-]*\w)", result.stdout))


def explain_until(fleet: Fleet, is_finished: threading.Event) -> dict[str, set[str]]:
    """Explains one new failure at a time, and returns the names in each explanation by the failed run."""
    names_by_run: dict[str, set[str]] = {}
    while not is_finished.wait(LISTING_INTERVAL / 3):
        rows = fleet.run_reprise("ls", "--failed", "--json").stdout.splitlines()
        runs = [row["run"] for row in map(json.loads, rows) if row["state"] == "failed"]
        run = next((run for run in runs if run not in names_by_run), None)
        if run and (names := list_named_runs(fleet, run)) is not None:
            names_by_run[run] = names
    return names_by_run


def list_promised_runs(names_by_run: dict[str, set[str]], starts: list[Start], listings: list[Listing],
                       retention: int) -> dict[str, set[str]]:
    """Omits the names that are no run, and the runs that were already due when the failure ended."""
    end_times_by_label = {f"job={start.job}": start.end_time for start in starts}
    end_times = {row["run"]: end_times_by_label[label] for listing in listings
                 for label, row in listing.rows_by_label.items() if label in end_times_by_label}
    return {run: {name for name in names if name in end_times and end_times[name] + retention > end_times[run] + MARGIN}
            for run, names in names_by_run.items() if run in end_times}


def check_named_runs(fleet: Fleet, promised: dict[str, set[str]], last: Listing, report: Report) -> None:
    """Follows the expiry of all other passing runs."""
    kept_runs = {row["run"] for row in last.rows_by_label.values()}
    expired = [(run, name) for run, names in promised.items() for name in names - kept_runs]
    unnamed = [(run, name) for run, names in promised.items() if names
               for name in (names & kept_runs) - (list_named_runs(fleet, run) or set())]
    count = sum(map(len, promised.values()))
    report.add_result(bool(count) and not expired and not unnamed,
                      f"of {count} runs that why named before the expiry, {len(expired)} have expired {expired[:3]},"
                      f" and it no longer names {len(unnamed)} {unnamed[:3]}")
