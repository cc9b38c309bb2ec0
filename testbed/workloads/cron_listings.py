"""Lists the cron fleet's runs while the faults go on, and checks each listing against the earlier ones."""
import collections
import dataclasses
import datetime
import json
import math
import threading
import time
from typing import Any

from .cron import Start
from .faults import MAX_SAVE_DELAY, Injector, overlaps_any
from .fleet import Fleet
from .report import Report

Row = dict[str, Any]
LISTING_INTERVAL = 3
FINAL_STATES = ("failed", "succeeded")


@dataclasses.dataclass
class Listing:
    start_time: float
    end_time: float
    exit_status: int
    warnings: str
    rows_by_label: dict[str, Row]
    row_count: int

    def is_complete(self) -> bool:
        return not self.exit_status and not self.warnings


def read_listing(fleet: Fleet) -> Listing:
    start_time, result = time.time(), fleet.run_reprise("ls", "--json")
    rows = list(map(json.loads, result.stdout.splitlines()))
    # A slow command logs its steps as JSON.
    warnings = "".join(line for line in result.stderr.splitlines(True) if line.startswith("reprise:"))
    rows_by_label = {label: {key: row[key] for key in ("run", "state", "gap_count", "access_count", "expires")}
                     for row in rows for label in row["labels"] or []}
    return Listing(start_time, time.time(), result.returncode, warnings, rows_by_label, len(rows))


def list_until(fleet: Fleet, is_finished: threading.Event) -> list[Listing]:
    listings = []
    while not is_finished.wait(LISTING_INTERVAL):
        listings.append(read_listing(fleet))
    return listings


def get_expiry_time(row: Row) -> float:
    return datetime.datetime.fromisoformat(row["expires"]).timestamp() if row["expires"] else math.inf


def find_first_results(listings: list[Listing]) -> dict[str, Listing]:
    """Returns for each label the first complete listing that shows the result of its run."""
    first_listings: dict[str, Listing] = {}
    for listing in filter(Listing.is_complete, listings):
        for label, row in listing.rows_by_label.items():
            if row["state"] in FINAL_STATES:
                first_listings.setdefault(label, listing)
    return first_listings


def list_contradictions(listings: list[Listing], states_by_label: dict[str, str], retention: float) -> list[str]:
    """A run with a result stays in every complete listing until it may have expired, and then does not return.

    A run that is kept for a running one shows no expiry, and may expire retention seconds after the start of the load.
    """
    contradictions = [f"{label} is {row['state']} at {listing.start_time:.0f}" for listing in listings
                      for label, row in listing.rows_by_label.items()
                      if row["state"] in FINAL_STATES and row["state"] != states_by_label[label]]
    complete = list(filter(Listing.is_complete, listings))
    for label, first in find_first_results(listings).items():
        expiry_time, has_expired = listings[0].start_time - LISTING_INTERVAL + retention, False
        for listing in (listing for listing in complete if listing.start_time >= first.start_time):
            if (row := listing.rows_by_label.get(label)) and has_expired:
                contradictions.append(f"{label} has returned at {listing.start_time:.0f}")
                break
            if row and row["expires"]:
                expiry_time = max(expiry_time, get_expiry_time(row))
            has_expired = not row
            if has_expired and (states_by_label[label] == "failed" or listing.end_time < expiry_time):
                contradictions.append(f"{label} is missing at {listing.start_time:.0f}")
                break
    return contradictions


def check_listings(listings: list[Listing], starts: list[Start], retention: float, injector: Injector,
                   report: Report) -> None:
    with open(injector.fleet.directory / "results" / "listings.jsonl", "w") as file:
        file.writelines(json.dumps(dataclasses.asdict(listing)) + "\n" for listing in listings)
    states = {f"{kind}={start.job}": "failed" if start.exit_status else "succeeded"
              for start in starts for kind in ("job", "runner")}
    contradictions = list_contradictions(listings, states, retention)
    counts = collections.Counter("error" if listing.exit_status else "warning" if listing.warnings else "complete"
                                 for listing in listings)
    report.add_result(not contradictions, f"listings {dict(counts)}: {len(contradictions)} contradictions"
                                          f" {contradictions[:5]}")
    errors = [listing.warnings for listing in listings if listing.exit_status
              and not overlaps_any(injector.quorum_outages, listing.start_time, listing.end_time)]
    report.add_result(not errors, f"{len(errors)} listings failed while every group had a quorum {errors[:1]}")
    first_listings, delays = find_first_results(listings), [0.0]
    for start in starts:
        if listing := first_listings.get(f"job={start.job}"):
            outages = injector.quorum_outages + injector.partitions[start.target_host]
            delays.append(listing.end_time - max([start.end_time, *(end for begin, end in outages
                                                                    if begin < listing.end_time)]))
    report.add_result(max(delays) <= MAX_SAVE_DELAY,
                      f"each result was listed within {max(delays):.0f} s of the job's end or the last outage")
