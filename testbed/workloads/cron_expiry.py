"""Checks a cron fleet whose passing runs expire while nodes fail."""
import time

from .clients import CommandLog, add_verdict, check_exit_statuses, check_recordings
from .cron import Start
from .cron_bugs import find_cause
from .cron_checks import replay_start
from .cron_promises import check_changes
from .processes import wait_until
from .report import Report

EXPIRY_TIMEOUT = 180


def check_lifetimes(log: CommandLog, starts: list[Start], retention: int, report: Report) -> None:
    """Sets the run of each start whose end a listing has shown."""
    starts_by_label, errors = {f"job={start.job}": start for start in starts}, []
    replies = [reply for reply in log.list_replies("ls")
               if reply.claims_completeness() and "--failed" not in reply.arguments]
    for reply in replies:
        rows = {label: row for row in reply.parse_rows() for label in row["labels"]}
        for label, start in starts_by_label.items():
            if label in rows and rows[label]["state"] in ("failed", "succeeded"):
                start.run = rows[label]["run"]
            elif start.run and (start.exit_status or reply.end_time < start.start_time + retention):
                errors.append(f"{start} is {rows.get(label)}: {reply}")
    add_verdict(report, "no run expires early, and no failed run expires", len(replies), errors)


def check_kept_starts(log: CommandLog, starts: list[Start], retention: int, report: Report) -> None:
    """The other side of a failure may have expired if it is more than half of retention older."""
    listed_runs = {row["run"] for row in log.list_replies("ls")[-1].parse_rows()}
    failures = [start for start in starts if start.exit_status and start.run]
    kept, errors = {start.job: start for start in failures}, []
    for failure in failures:
        _, others = find_cause(log.fleet, failure, starts)
        if others and all(other.run and failure.end_time - other.start_time < retention / 2 for other in others):
            kept_others = {other.job: other for other in others if other.run in listed_runs}
            kept.update(kept_others)
            if not kept_others:
                errors.append(f"{failure.run} has lost {[other.run for other in others]}")
    errors += filter(None, (replay_start(log.fleet, start) for start in kept.values()))
    add_verdict(report, "failures and their other sides replay after the expiry", len(kept), errors)


def check_expiry(log: CommandLog, starts: list[Start], retention: int, report: Report) -> None:
    def list_expiring_runs() -> list[str]:
        time.sleep(2)
        return [str(row) for row in log.run_command("reader2", "ls", "--json").parse_rows() if row["expires"]]

    wait_until(lambda: not list_expiring_runs(), retention + EXPIRY_TIMEOUT)
    errors = list_expiring_runs()
    errors += [str(row) for row in log.list_replies("ls")[-1].parse_rows() if row["state"] in ("lost", "running")]
    add_verdict(report, "passing runs expire, and none is left as lost or running", len(starts), errors)
    check_lifetimes(log, starts, retention, report)
    check_kept_starts(log, starts, retention, report)
    check_changes(log, report)
    kept_runs = {reply.arguments[1] for command in ("pin", "mark") for reply in log.list_replies(command)
                 if not reply.exit_status}
    check_recordings(log, {reply.arguments[1] for reply in log.list_replies("seal")} - kept_runs, report)
    check_exit_statuses(log, report)
