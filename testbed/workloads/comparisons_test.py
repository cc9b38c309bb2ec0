"""The checks must fail on wrong results. test/workloads runs this module."""
import tempfile
import unittest
from pathlib import Path

from . import measure
from .cron_listings import Listing, list_contradictions
from .distributed.counters import get_rate, sum_metrics
from .distributed.inventory import read_inventory
from .distributed.starts_report import judge_job, list_losable_runs, parse_windows
from .mixed_readers import classify_replay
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

    def test_replay_during_faults(self):
        for output, exit_status, is_in_outage, expected in [
                (b"same\n", 4, True, "correct error while a group had no quorum"),
                (b"third\n", 4, True, "wrong output"),
                (b"same\n", 4, False, "exit status 4"), (b"same\n", 1, True, "exit status 1"),
                (b"same\n", 3, False, "missing streams")]:
            row = {"arguments": [], "exit_status": exit_status, "digests": {"poller.stdout": compute_digest(output)}}
            self.assertEqual(classify_replay(row, ORIGINALS, is_in_outage), expected)

    def test_listings_contradict_earlier_ones(self):
        """The listings are 10 s apart. A row is "absent", or absent from a listing that "warns"."""
        for true_state, retention, states, expected in [
                ("failed", 1, ["running", "failed", "warns", "failed"], []),
                ("failed", 1, ["succeeded"], ["job is succeeded at 0"]),
                ("failed", 1, ["failed", "absent"], ["job is missing at 10"]),
                ("succeeded", 60, ["succeeded", "absent"], ["job is missing at 10"]),
                ("succeeded", 1, ["succeeded", "absent"], []),
                ("succeeded", 1, ["succeeded", "absent", "succeeded"], ["job has returned at 20"])]:
            listings = [Listing(10 * index, 10 * index + 1, 0, "warning" * (state == "warns"),
                                {"job": {"state": state, "expires": None}} if state not in ("absent", "warns") else {},
                                0)
                        for index, state in enumerate(states)]
            self.assertEqual(list_contradictions(listings, {"job": true_state}, retention), expected)

    def test_power_loss_excuses_only_the_last_starts(self):
        machine = {"jobs": [{"run": f"run{end_time}", "end_time": end_time} for end_time in (1, 8, 10, 31)],
                   "events": [{"kind": "crash", "time": 2}, {"kind": "power_loss", "time": 30, "max_loss": 3}]}
        self.assertEqual(list_losable_runs(machine), {"run8", "run10"})

    def test_absent_start_needs_a_window_of_its_host_or_an_expiry(self):
        windows = parse_windows("scripts: a (lost from 2027-01-10 12:00:00 to 2027-01-10 12:00:30), "
                                "b (silent since 2027-01-10 12:01:00), c (agent stopped since 2027-01-10 11:00:00)")
        start_time = windows[0][1]
        for host, offset, retention, is_losable, has_expired, expected in [
                ("a", 1, 1000, True, False, "lost with its host"), ("a", 1, 1000, False, False, "missing"),
                ("a", -5, 1000, True, False, "missing"), ("a", 40, 1000, True, False, "missing"),
                ("b", 1, 1000, True, False, "missing"), ("b", 70, 1000, True, False, "lost with its host"),
                ("c", 1, 1000, True, False, "missing"), ("c", 1, 10, False, False, "missing"),
                ("c", 1, 10, False, True, "not listed before its expiry")]:
            job = {"run": "job", "host": host, "time": start_time + offset, "end_time": start_time + offset + 1,
                   "refusal": None, "exit_status": 0}
            listing = {"time": start_time + 100, "end_time": start_time + 101, "states": {}, "retention": retention,
                       "windows": windows}
            with self.subTest(host=host, offset=offset, retention=retention):
                self.assertEqual(judge_job(job, [listing], is_losable, has_expired), expected)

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
