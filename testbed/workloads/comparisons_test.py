"""The checks must fail on wrong results. test/workloads runs this module."""
import tempfile
import unittest
from pathlib import Path

from . import measure
from .distributed.counters import get_rate, sum_metrics
from .distributed.inventory import read_inventory
from .outputs import compute_digest

ORIGINALS = {"race_loser.stdout": b"one\ntwo\n", "race_loser.stderr": b"VLAN 120 is missing\n",
             "poller.stdout": b"same\nsame\nthird\nfourth\n", "poller.stderr": b""}
# At the time of the command, 100, race_loser has ended and poller is running.
OUTCOMES = {"race_loser": {"end_time": 90, "sizes": [{"stdout": 4, "stderr": 0}]},
            "poller": {"end_time": 200, "sizes": [{"stdout": 10, "stderr": 0}]}}


class ComparisonsTest(unittest.TestCase):
    def test_replayed_streams(self):
        for flag, name, output, is_correct in [
                ("", "poller.stdout", b"same\nsame\nthird\n", True), ("", "poller.stdout", b"same\n", False),
                ("", "poller.stdout", b"same\nthird\nfourth\n", False), ("", "poller.stderr", None, False),
                ("", "poller.stdout", ORIGINALS["poller.stdout"] + b"fifth\n", False),
                ("", "race_loser.stdout", b"one\n", False), ("", "race_loser.stdout", b"one\ntwO\n", False),
                ("--from", "poller.stdout", b"same\nthird\n", True), ("--from", "poller.stdout", b"", True),
                ("--from", "poller.stdout", b"same\nfourth\n", False), ("--from", "race_loser.stderr", b"", False)]:
            digests = {stream: compute_digest(data) for stream, data in {**ORIGINALS, name: output}.items()
                       if data is not None}
            row = {"arguments": ["-prace_loser", "-ppoller", flag], "failure_index": 0, "start_time": 100,
                   "digests": digests}
            with self.subTest(flag=flag, name=name, output=output):
                self.assertEqual(measure.list_wrong_streams(row, OUTCOMES, ORIGINALS), [] if is_correct else [name])

    def test_only_a_running_script_may_end_at_a_gap(self):
        for script, exit_status, expected in [("poller", 3, True), ("poller", 1, False), ("race_loser", 3, False)]:
            row = {"arguments": [f"-p{script}"], "start_time": 100, "exit_status": exit_status}
            self.assertEqual(measure.has_succeeded(row, OUTCOMES), expected)

    def test_cause_must_be_the_planted_one(self):
        self.assertEqual(measure.describe_cause("Probable cause: lost update (confirmed)\n  of trunks\n"), "confirmed")
        self.assertEqual(measure.describe_cause("Possible cause: lost update (unconfirmed)\n  of route:1\n\ntrunks"),
                         "unconfirmed" + measure.OTHER_CAUSE)
        self.assertEqual(measure.describe_cause("Cause: not identified\n"), "no cause")

    def test_counters_continue_after_a_restart(self):
        machine = {"samples": [{"time": time, "pid": pid, "own_seconds": value, "metrics": {"total": value}}
                               for time, pid, value in [(0, 7, 10), (2, 7, 13), (4, 8, 1)]]}
        self.assertEqual(get_rate(machine, (0, 4), "own_seconds"), 1)
        self.assertEqual(sum_metrics([machine], [(0, 4)]), {"total": 4})

    def test_list_of_machines(self):
        text = "\ufeffStore a b c\r\n\r\nhost d # comment\r\nhost e\nservices f\nengineer g\n"
        with tempfile.TemporaryDirectory() as directory:
            (path := Path(directory) / "list").write_text(text, encoding="utf-8")
            self.assertEqual(read_inventory(path).find_node("e"), ("host", "host2"))
            for line, message in [("store h", "in threes"), ("worker a", "more than once"), ("router h", "list:7")]:
                path.write_text(text + line, encoding="utf-8")
                self.assertRaisesRegex(ValueError, message, read_inventory, path)
