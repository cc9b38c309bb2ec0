"""Lists, searches, pins, marks and removes runs of the cron fleet while nodes fail, and checks the replies."""
import base64
import concurrent.futures
import os
import re
from typing import ContextManager

from .clients import CommandLog, add_verdict, check_exit_statuses, check_recordings, run_clients
from .cron import SCRIPT_DIRECTORY, Start
from .processes import wait_until
from .report import Report

SEARCH_COMMAND = ("history", "--key", "ticket_count", "--since", "1h", "-n", "100000", "--json")
INDEX_TIMEOUT = 120


def run_operators(log: CommandLog) -> ContextManager[None]:
    fleet = log.fleet

    def list_runs(index: int) -> None:
        log.run_command("reader2", "ls", "--json", *["--failed"] * (index % 2))

    def search_runs(index: int) -> None:
        log.run_command("reader3", *SEARCH_COMMAND)

    def change_run(index: int) -> None:
        run = f"probe{index}"
        command = ["env", f"JOB_ID={run}", "reprise", "record", "--run", run, "--label", f"probe={index}", "--",
                   str(SCRIPT_DIRECTORY / "send_heartbeat.sh"), "1"]
        fleet.start_command(fleet.hosts[index % len(fleet.hosts)], run, command).wait()
        log.seal_and_export("reader1", run)
        log.run_command("admin", *[("pin", run), ("mark", run, "--failed"), ("rm", run)][index % 3])

    return run_clients([list_runs, search_runs, change_run], 1)


def check_listings(log: CommandLog, starts: list[Start], report: Report) -> None:
    """A run counts as saved once a listing has shown its end."""
    expected = {f"job={start.job}": "failed" if start.exit_status else "succeeded" for start in starts}
    saved: dict[str, tuple[str, int]] = {}
    wrong_states, omissions, row_count, listing_count = [], [], 0, 0
    for reply in log.list_replies("ls"):
        rows = {label: (row["state"], row["access_count"]) for row in reply.parse_rows() for label in row["labels"]
                if label in expected and row["state"] in ("failed", "succeeded")}
        row_count += len(rows)
        wrong_states += [f"{label} {row}: {reply}" for label, row in rows.items() if row[0] != expected[label]]
        if reply.claims_completeness():
            listing_count += 1
            omissions += [f"{label} was {row}, is {rows.get(label)}: {reply}" for label, row in saved.items()
                          if rows.get(label, ("", 0))[1] < row[1]
                          and (row[0] == "failed" or "--failed" not in reply.arguments)]
            saved.update(rows)
    add_verdict(report, "ls never shows a wrong result", row_count, wrong_states)
    add_verdict(report, "ls shows every saved run, or warns", listing_count, omissions)


def check_changes(log: CommandLog, report: Report) -> None:
    """A command that failed has an unknown outcome. Events that were unsaved during rm may list their run again."""
    rows = {row["run"]: row for row in log.list_replies("ls")[-1].parse_rows()}
    sealed = {reply.arguments[1] for reply in log.list_replies("seal")
              if reply.claims_completeness() and not reply.parse_rows()[0]["gap_count"]}
    for command, has_effect in (("pin", lambda run: run in rows and rows[run]["pinned"]),
                                ("mark", lambda run: run in rows and rows[run]["failed"]),
                                ("rm", lambda run: run not in rows or run not in sealed)):
        confirmed = [reply for reply in log.list_replies(command) if not reply.exit_status]
        errors = [f"{reply}: {rows.get(reply.arguments[1])}" for reply in confirmed
                  if not has_effect(reply.arguments[1])]
        add_verdict(report, f"a confirmed {command} stays in effect", len(confirmed), errors)


def check_searches(log: CommandLog, starts: list[Start], report: Report) -> None:
    """Each start of queue_ticket prints the reply to its INCR, which gives the true order."""
    values = {start.run: int(re.findall(r"\d+", start.read_output(log.fleet, "stdout"))[0])
              for start in starts if start.script == "queue_ticket.py" and start.run}
    save_times: dict[str, float] = {}
    for reply in log.list_replies("ls"):
        for row in reply.parse_rows():
            if row["run"] in values and row["state"] == "succeeded":
                save_times.setdefault(row["run"], reply.end_time)
    is_complete = wait_until(lambda: log.run_command("reader3", *SEARCH_COMMAND).claims_completeness(), INDEX_TIMEOUT)
    replies = log.list_replies("history")
    inversions, omissions = [], [] if is_complete else [f"still incomplete: {replies[-1]}"]
    for reply in replies:
        runs = list(dict.fromkeys(row["run"] for row in reply.parse_rows()))
        order = [values[run] for run in runs if run in values]
        if order != sorted(order):
            inversions.append(f"{reply}: {order}")
        missing = [(run, round(reply.start_time - save_time, 1)) for run, save_time in save_times.items()
                   if save_time < reply.start_time and run not in runs]
        if missing and reply.claims_completeness():
            omissions.append(f"{reply}: lacks these runs, with the seconds since ls showed them: {missing}")
    add_verdict(report, "history across runs has the true order", len(replies), inversions)
    add_verdict(report, "history across runs has every saved start, or warns",
                sum(reply.claims_completeness() for reply in replies), omissions)


def check_outputs(log: CommandLog, starts: list[Start], report: Report) -> None:
    def compare_output(start: Start) -> str | None:
        reply = log.run_command("reader4", "logs", str(start.run), "--json")
        output = b"".join(base64.b64decode(row["payload"]) for row in reply.parse_rows() if row["stream"] == "stdout")
        is_equal = not reply.exit_status and output.decode() == start.read_output(log.fleet, "stdout")
        return None if is_equal else f"{start}: {reply} {output[-200:]!r}"

    recorded = [start for start in starts if start.run]
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        errors = list(filter(None, executor.map(compare_output, recorded)))
    add_verdict(report, "logs has the output of every admitted start", len(recorded), errors)


def check_promises(log: CommandLog, starts: list[Start], report: Report) -> None:
    check_recordings(log, {reply.arguments[1] for reply in log.list_replies("rm")}, report)
    log.run_command("reader2", "ls", "--json")
    check_listings(log, starts, report)
    check_changes(log, report)
    check_searches(log, starts, report)
    check_outputs(log, starts, report)
    check_exit_statuses(log, report)
