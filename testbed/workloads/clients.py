"""Clients that run commands while nodes fail. Each command and its reply is appended to results/commands.jsonl."""
import concurrent.futures
import contextlib
import dataclasses
import hashlib
import json
import shutil
import subprocess
import threading
import time
from typing import Any, Callable, Iterator

from .fleet import Fleet
from .report import Report

COMMAND_TIMEOUT = 180
EXIT_GAP, EXIT_ERROR = 3, 4


@dataclasses.dataclass
class Reply:
    arguments: tuple[str, ...]
    start_time: float
    end_time: float
    exit_status: int
    # For `export`, the SHA-256 of the output.
    stdout: str
    stderr: str

    def parse_rows(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.stdout.splitlines()]

    def claims_completeness(self) -> bool:
        return not self.exit_status and not self.stderr

    def __str__(self) -> str:
        return (f"{time.strftime('%T', time.localtime(self.start_time))} `{' '.join(self.arguments)}` exited with"
                f" {self.exit_status} after {self.end_time - self.start_time:.1f} s {self.stderr[-400:]}")


class CommandLog:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.lock = fleet, threading.Lock()
        self.replies: list[Reply] = []

    def run_command(self, home: str, *arguments: str) -> Reply:
        start_time = time.time()
        result = subprocess.run(["timeout", str(COMMAND_TIMEOUT), "reprise", *arguments], cwd=self.fleet.directory,
                                env=self.fleet.get_environment(home), stdin=subprocess.DEVNULL, capture_output=True)
        stdout = hashlib.sha256(result.stdout).hexdigest() if arguments[0] == "export" else result.stdout.decode()
        reply = Reply(arguments, start_time, time.time(), result.returncode, stdout, result.stderr.decode())
        with self.lock, open(self.fleet.directory / "results" / "commands.jsonl", "a") as file:
            self.replies.append(reply)
            print(json.dumps(dataclasses.asdict(reply)), file=file)
        return reply

    def list_replies(self, command: str) -> list[Reply]:
        return [reply for reply in self.replies if reply.arguments[0] == command]

    def delete_cache(self, home: str) -> None:
        shutil.rmtree(self.fleet.directory / home / "cache", ignore_errors=True)

    def seal_and_export(self, home: str, run: str) -> str | None:
        """Returns the ID of the recording, if the stores confirmed it."""
        reply = self.run_command(home, "seal", run, "--json")
        if not reply.claims_completeness():
            return None
        recording = reply.parse_rows()[0]["recording"]
        self.run_command(home, "export", recording, "-o", "-")
        return recording


@contextlib.contextmanager
def run_clients(steps: list[Callable[[int], None]], interval: float) -> Iterator[None]:
    """While the body runs, calls each step repeatedly in its own thread, with the iteration's index."""
    is_finished = threading.Event()

    def repeat_step(step: Callable[[int], None]) -> None:
        index = 0
        while not is_finished.wait(interval):
            step(index)
            index += 1

    with concurrent.futures.ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step) for step in steps]
        try:
            yield
        finally:
            is_finished.set()
    for future in futures:
        future.result()


def add_verdict(report: Report, promise: str, checked_count: int, errors: list[str]) -> None:
    """A check that had no input is a violation too."""
    details = "".join(f"\n    {error[:900]}" for error in errors[:4])
    report.add_result(checked_count > 0 and not errors,
                      f"{promise}: {checked_count} checked, {len(errors)} wrong{details}")


def check_exit_statuses(log: CommandLog, report: Report) -> None:
    errors = [str(reply) for reply in log.replies if reply.exit_status not in (0, EXIT_GAP, EXIT_ERROR)
              or reply.exit_status == EXIT_ERROR and not reply.stderr]
    add_verdict(report, "no command hangs, crashes or diverges", len(log.replies), errors)
    print("slowest command:", max(log.replies, key=lambda reply: reply.end_time - reply.start_time), flush=True)


def check_recordings(log: CommandLog, deletable_runs: set[str], report: Report) -> None:
    """Reads each recording that a seal confirmed during the faults again, with an empty cache."""
    rows = [reply.parse_rows()[0] for reply in log.list_replies("seal") if reply.claims_completeness()]
    recordings = {row["recording"] for row in rows if row["run"] not in deletable_runs}
    log.delete_cache("reader1")
    replies = [log.run_command("reader1", "verify", recording, "--json") for recording in recordings]
    errors = [f"{reply} {reply.stdout}" for reply in replies
              if reply.exit_status or {row["status"] for row in reply.parse_rows()} != {"identical"}]
    add_verdict(report, "every store keeps each confirmed recording", len(replies), errors)
    exports = [reply for reply in log.list_replies("export")
               if not reply.exit_status and reply.arguments[1] in recordings]
    errors = [str(reply) for reply in exports if log.run_command("reader1", *reply.arguments).stdout != reply.stdout]
    add_verdict(report, "an export has the same bytes during and after the faults", len(exports), errors)
