"""Several faults in one run, failing rollbacks, signals, and devices without a decoder."""
import contextlib
import fcntl
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import requests  # type: ignore[import]

from rollbacks import RejectingFleet, Reply
from operations import NetworkScenario, apply_commands, list_urls, request_json, select_device
from scenario import call_api, connect_redis, require_condition, wait_slot


class TwoDevicesReject(RejectingFleet):
    """The second and third of four devices reject the change, and main goes on to the end."""
    kinds, error, device_count = "half_applied", "push failed", 4

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (422, {"error": "unsupported size"}) if state["number"] in (1, 2) and method == "PUT" else None

    def run_main(self) -> None:
        results = []
        for number in range(4):
            select_device(number)
            try:
                request_json("PUT", "/port", {"mtu": 9000}, timeout=0.5)
                results.append(request_json("GET", "/port")["mtu"] == 9000)
            except (OSError, RuntimeError):
                results.append(False)
        require_condition(all(results), "push failed")


class TwoDevicesTimeOut(TwoDevicesReject):
    """The second and third of four devices answer the change too late, and main goes on to the end."""
    kinds = "half_applied timeout unknown_outcome"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if state["number"] in (1, 2) and method == "PUT":
            time.sleep(1)
        return None


class ShellPushRejectedTwice(RejectingFleet):
    """The first two of three devices reject the change. main then reads its log level and fails."""
    kinds, error = "half_applied", "push failed"
    handle_http = TwoDevicesReject.handle_http
    shell = {"main": """status=0
for API in $(tr ' ' '\\n' <<<"$APIS" | tac); do call_api PUT /port '{"mtu": 9000}' || status=1; done
call_redis get log:level
((status == 0)) || exit_with_error 'push failed'"""}


class RollbackRaisesSecondError(RejectingFleet):
    """The third device rejects the change, and the rollback of the first then raises another exception."""
    kinds, error = "half_applied", "status 403"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (403, {"error": "frozen"}) if body == {"mtu": 1500} else super().handle_http(state, method, path, body)

    def run_main(self) -> None:
        try:
            for number in range(3):
                select_device(number)
                request_json("PUT", "/port", {"mtu": 9000})
        except RuntimeError:
            select_device(0)
            request_json("PUT", "/port", {"mtu": 1500})


class ThreadedPushTimesOutOnOneDevice(RejectingFleet):
    """Three threads push at once. The second device never answers."""
    kinds, error = "half_applied timeout unknown_outcome", "Timeout"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if state["number"] == 1 and method == "PUT":
            time.sleep(9)
        return None

    def run_main(self) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda url: requests.put(url + "/port", json={"mtu": 9000}, timeout=1), list_urls()))


class UndrainRejectedByLastDevice(RejectingFleet):
    """main enables, drains and enables each device. The last refuses the final command and stays drained."""
    kinds, error = "half_applied error", "rejected"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% optic fault" if state["number"] == 2 and state.get("admin ge1") == "down" else None

    def run_main(self) -> None:
        for number in range(3):
            select_device(number)
            apply_commands("set admin ge1 up", "show admin ge1", "set admin ge1 down", "set admin ge1 up")


class SecondPassIsRejected(RejectingFleet):
    """main pushes the same change twice. The last device accepts only the first, so all three have it."""
    kinds, error = "error", "status 429"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (429, {"error": "slow down"}) if state["number"] == 2 and state["/port"] == body else None

    def run_main(self) -> None:
        for number in [0, 1, 2] * 2:
            select_device(number)
            request_json("PUT", "/port", {"mtu": 9000})


class RetryOfTimedOutChangeIsRejected(RejectingFleet):
    """The last device applies the change and answers too late. It refuses the retry, but all three have the change."""
    kinds, error = "error unknown_outcome duplicate_retry timeout", "status 401"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if state["number"] == 2 and method == "PUT":
            if state[path] == body:
                return 401, {"error": "login required"}
            state[path] = body
            time.sleep(1)
        return None

    def run_main(self) -> None:
        for number in range(3):
            select_device(number)
            try:
                request_json("PUT", "/port", {"mtu": 9000}, timeout=0.4)
            except OSError:
                request_json("PUT", "/port", {"mtu": 9000})


class BatchOfLinesFailsInTheMiddle(RejectingFleet):
    """main sends three lines at once to each device. The last device rejects the second line and takes the others."""
    kinds, error = "half_applied error", "push failed"
    shell = {"main": """for port in $DEVICE_PORTS; do
  printf 'set ntp 192.0.2.1\\nset mtu ge1 9000\\nset lldp on\\n' | nc -N 127.0.0.1 "$port" >replies.txt
  ! grep -q % replies.txt || exit_with_error 'push failed'
done"""}


class CountersResembleAnError(NetworkScenario):
    """The link is down. The output that says so also has a line that starts with a number."""
    kinds, error, has_race = "unexpected_value", "link is down", False
    documents = {"interface ge1": "ge1 is down\n  512 packets input\n  error rate 0"}
    shell = {"main": """output=$(echo 'show interface ge1' | nc -N 127.0.0.1 "$DEVICE_PORT")
[[ $output == *"is up"* ]] || exit_with_error 'the link is down'"""}


class ExpectedNotFoundBeforeCheck(NetworkScenario):
    """main verifies a deletion by the status 404, and then fails because the pool has no free address."""
    kinds, error, has_race, documents = "unexpected_value", "pool", False, {"/vlans/9": {}, "/pool": {"free": 0}}
    shell = {"main": """call_api DELETE /vlans/9
! call_api GET /vlans/9 || exit 3
[[ $(call_api GET /pool | jq .free) -gt 0 ]] || exit_with_error 'the pool is empty'"""}


class FlockRetrySucceedsBeforeBadInput(NetworkScenario):
    """main gets the lock after a few attempts, and then fails because a variable is not set."""
    kinds, error, has_race, bystanders = "script_error", "TICKET", False, ("telemetry", "holder")
    shell = {"holder": "wait_slot 1; flock job.lock sleep 1",
             "main": """wait_slot 3; exec 9>job.lock; until flock -n 9; do sleep 0.2; done
exit_with_error 'TICKET is not set'"""}


class PythonLockRetrySucceeds(NetworkScenario):
    """main gets the lock after a few attempts, and then fails because a variable is not set."""
    kinds, error, has_race, bystanders = "script_error", "TICKET", False, ("telemetry", "holder")
    shell = {"holder": "wait_slot 1; flock job.lock sleep 1"}

    def run_main(self) -> None:
        wait_slot(3)
        with open("job.lock", "w") as lock_file:
            while True:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    sys.exit("TICKET is not set")
                time.sleep(0.2)


class TimeoutEndsPollOfWorkerProgress(NetworkScenario):
    """worker reports its progress, and has not finished when timeout ends main's loop."""
    kinds, error = "timeout early_read", "not finished"
    files = {"poll.sh": 'until [[ $(redis-cli -p "$REDIS_PORT" get percent) == 100 ]]; do sleep 0.3; done'}
    shell = {"main": "timeout 2 bash poll.sh || exit_with_error 'not finished'"}

    def run_worker(self) -> None:
        for number in range(21):
            wait_slot(number * 0.8)
            connect_redis().set("percent", 5 * number)


class TimeoutEndsPollOfDeviceProgress(NetworkScenario):
    """The device reports its progress, and has not finished when timeout ends main's loop."""
    kinds, error, has_race = "timeout", "not finished", False
    files = {"poll.sh": 'until [[ $(curl -s "$API/job" | jq .percent) == 100 ]]; do sleep 0.2; done'}
    shell = {"main": "timeout 3 bash poll.sh || exit_with_error 'not finished'"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        state["percent"] = state.get("percent", 0) + 1
        return (200, {"percent": state["percent"]}) if path == "/job" else None


class ReportNeverAppears(NetworkScenario):
    """The service answers 404 to each of main's attempts to fetch a report."""
    kinds, error, has_race = "timeout error", "no report", False
    shell = {"main": """for _ in {1..5}; do curl -sf "$API/reports/4" && exit; sleep 0.2; done
exit_with_error 'no report'"""}


class TerminationHandlerRollsBack(NetworkScenario):
    """supervisor sends SIGTERM to main, whose handler rolls back and exits with 1."""
    kinds, error, documents = "killed", "interrupted", {"/port": {"mtu": 1500}}
    shell = {"supervisor": 'wait_slot 6; kill "$(cat main.pid)"',
             "main": """echo $$ >main.pid
trap 'call_api PUT /port "{\\"mtu\\": 1500}"; exit_with_error interrupted' TERM
call_api PUT /port '{"mtu": 9000}'
for _ in {1..12}; do call_api GET /port; sleep 0.25; done"""}


class AlarmEndsHealthyBatch(NetworkScenario):
    """Each request takes 0.2 s as usual. The 30 of them do not fit into main's own limit of 2 s."""
    kinds, error, has_race, delays = "timeout", "timed out", False, {"PUT /ports": [0.2] * 30}

    def run_main(self) -> None:
        signal.signal(signal.SIGALRM, lambda *_: sys.exit("the job timed out"))
        signal.alarm(2)
        for number in range(30):
            request_json("PUT", f"/ports/{number}", {"up": True})


class SecondAttemptOfStepFailsDifferently(NetworkScenario):
    """The first attempt of a step times out on a read. The second gets further, and its change is rejected."""
    kinds, error, has_race, delays = "error", "gave up", False, {"GET /port": [1.5]}
    documents = {"/port9": {"mtu": 1500}}
    files = {"step.sh": """set -e; curl -sSf -m 0.5 "$API/port9"; curl -sSf -X PUT --json 7 "$API/speed" """}
    shell = {"main": "bash step.sh || bash step.sh || exit_with_error 'gave up after 2 attempts'"}

    def run_telemetry(self) -> None:
        """Its read would take the delay."""

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (400, {"error": "bad speed"}) if path == "/speed" else None


class RetriedSearchFindsNothing(NetworkScenario):
    """A search by POST times out and is retried. It finds no device, as it would have at first."""
    kinds, error, has_race, delays = "unexpected_value", "no device", False, {"POST /search": [1.0]}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (200, {"count": 0}) if path == "/search" else None

    def run_main(self) -> None:
        with contextlib.suppress(OSError):
            call_api("POST", "/search", {"site": "ams"}, timeout=0.3)
        require_condition(request_json("POST", "/search", {"site": "ams"})["count"] > 0, "no device")


class BackgroundPushFails(RejectingFleet):
    """main pushes in three background jobs, and the third device rejects the change."""
    kinds, error = "half_applied", "a job failed"
    shell = {"main": """pids=()
for API in $APIS; do call_api PUT /port '{"mtu": 9000}' >>push.log 2>&1 & pids+=($!); done
for pid in "${pids[@]}"; do wait "$pid" || exit_with_error 'a job failed'; done"""}


class DeviceRefusesInItsOwnWords(RejectingFleet):
    """The second device refuses the change in words that show no error, and the third rejects it."""
    kinds, error = "half_applied error", "rejected"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if state["number"] == 1 and words[0] == "set":
            return "Invalid input: ge1 is a member of a bundle"
        return super().handle_command(state, words)

    def run_main(self) -> None:
        for number in range(3):
            select_device(number)
            apply_commands("set mtu ge1 9000")


class EraseRemovesPartialChange(RejectingFleet):
    """The third device rejects the change. patcher later erases the configuration of the other two."""
    kinds, error, bystanders = "error half_applied", "rejected", ("telemetry", "patcher")
    run_main = DeviceRefusesInItsOwnWords.run_main

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words == ["write", "erase"]:
            state.update(self.documents)
        return super().handle_command(state, words)

    def run_patcher(self) -> None:
        wait_slot(5)
        for number in range(2):
            select_device(number)
            apply_commands("write erase", "exit")


class SettingReadBackInAnotherUnit(NetworkScenario):
    """The device shows the speed that main set in another unit, and main compares the texts."""
    kinds, error, has_race = "unexpected_value", "mismatch", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "10000" if words[:2] == ["show", "speed"] else None

    def run_main(self) -> None:
        require_condition(apply_commands("set speed ge1 10G", "show speed ge1") == "10G", "mismatch")


class AsynchronousChangeCheckedTooEarly(NetworkScenario):
    """The service accepts the change with 202 and applies it later. main checks at once."""
    kinds, error, has_race = "unexpected_value stale_read unknown_outcome", "not applied", False
    documents = {"/port": {"mtu": 1500}}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (202, {"job": 7}) if method == "PUT" else None

    def run_main(self) -> None:
        request_json("PUT", "/port", {"mtu": 9000})
        require_condition(request_json("GET", "/port")["mtu"] == 9000, "not applied")
