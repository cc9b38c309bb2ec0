"""Pollers, loops over devices, deadlines and shell pipelines."""
import contextlib
import socket
import sys
import time
from typing import Any, Optional

from fleet import poll_until
from operations import NetworkScenario, apply_commands, get_port, request_json, select_device
from scenario import call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot

Reply = Optional[tuple[int, Any]]
LONG_PATH = "/restconf/data/openconfig-network-instance:network-instances/network-instance=default/protocols/bgp/peer="


class SlowJobReportsProgress(NetworkScenario):
    """The job advances in every reply, but needs longer than main waits."""
    kinds, error, has_race = "timeout", "TimeoutError", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        state["percent"] = state.get("percent", 0) + 1
        job = {"description": "install the image on both supervisors " * 6, "percent": state["percent"]}
        return (200, job) if path == "/job" else None

    def run_main(self) -> None:
        poll_until(lambda: request_json("GET", "/job")["percent"] >= 100, 1.5, "the job is not done")


class SessionFlapsWhilePolled(NetworkScenario):
    """The BGP session alternates between two states, and never comes up."""
    kinds, error, has_race = "timeout unexpected_value", "gave up", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if "bgp" not in words:
            return None
        state["poll_count"] = state.get("poll_count", 0) + 1
        return "Active" if state["poll_count"] % 2 else "Connect"

    shell = {"main": """open_device
for _ in {1..8}; do [[ $(run_cli show bgp state) == Established ]] && exit; sleep 0.2; done
exit_with_error 'gave up on the session'"""}


class AuditOfLongPathsFindsNoPeerUp(NetworkScenario):
    """Each of five different peers is down. main reads each once."""
    kinds, error, has_race = "unexpected_value", "no peer is up", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (200, {"state": "down"}) if path.startswith(LONG_PATH) else None

    def run_main(self) -> None:
        states = []
        for number in range(5):
            states.append(request_json("GET", f"{LONG_PATH * 3}{number}")["state"])
            time.sleep(0.1)
        require_condition("up" in states, "no peer is up")


class BatchExceedsItsDeadline(NetworkScenario):
    """Each request takes 0.3 s as usual. The 40 of them do not fit into the 3 s that timeout allows."""
    kinds, error, has_race, delays = "timeout killed", "batch failed", False, {"PUT /ports": [0.3] * 40}
    files = {"batch.sh": """for port in {1..40}; do curl -sf -X PUT --json '{"up": true}' "$API/ports/$port"; done"""}
    shell = {"main": "timeout 3 bash batch.sh || exit_with_error 'batch failed'"}


class RolloutStopsAtAbortFlag(NetworkScenario):
    """main checks a flag before each device, and guard sets it after the fifth."""
    kinds, error = "observed_write non_repeatable_read", "aborted"

    def run_guard(self) -> None:
        wait_slot(4.5)
        connect_redis().set("rollout:abort", "yes")

    def run_main(self) -> None:
        client = connect_redis()
        for number in range(9):
            wait_slot(number)
            require_condition(not client.get("rollout:abort"), "aborted")
            request_json("PUT", f"/switches/{number}", {"image": "7.2"})


class ShellRolloutMixesVersions(NetworkScenario):
    """publish changes the version while main copies it to one switch after another."""
    kinds, error, redis_values = "non_repeatable_read observed_write stale_write", "mixed", {"version": "7.1.4"}
    shell = {"publish": "wait_slot 4; call_redis set version 7.2.0", "main": """for number in {0..8}; do
  wait_slot "$number"
  version=$(call_redis get version)
  call_api PUT "/switches/$number" "\\"$version\\"" >/dev/null
  echo "$version" >>versions.txt
done
(($(sort -u versions.txt | wc -l) == 1)) || exit_with_error 'mixed versions'"""}


class AgentGoesDownAgain(NetworkScenario):
    """main waits for an agent to start and uses it. The agent then exits, and main's one further connect fails."""
    kinds, error, has_race, unrecorded, bystanders = "error", "Refused", False, ("agent",), ("telemetry", "agent")

    def run_agent(self) -> None:
        wait_slot(4)
        with socket.create_server(("127.0.0.1", get_port("SERVER_PORT"))) as server, server.accept()[0] as client:
            client.sendall(client.recv(100))

    def run_main(self) -> None:
        address = ("127.0.0.1", get_port("SERVER_PORT"))
        for _ in range(50):
            with contextlib.suppress(ConnectionRefusedError), socket.create_connection(address) as connection:
                connection.sendall(b"hello\n")
                connection.recv(100)
                break
            time.sleep(0.2)
        wait_slot(8)
        socket.create_connection(address)


class AgentStartsAfterLastRetry(NetworkScenario):
    """main retries its connect five times, and the agent listens only after the last."""
    kinds, error = "early_read timeout", "no agent"

    def run_agent(self) -> None:
        wait_slot(8)
        socket.create_server(("127.0.0.1", get_port("SERVER_PORT")))

    def run_main(self) -> None:
        for _ in range(5):
            with contextlib.suppress(ConnectionRefusedError):
                socket.create_connection(("127.0.0.1", get_port("SERVER_PORT")))
                return
            time.sleep(0.2)
        sys.exit("no agent")


class PollSucceedsAndCheckFails(NetworkScenario):
    """The device is unavailable four times and then ready, but it runs the old version."""
    kinds, error, has_race = "unexpected_value", "wrong version", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if path != "/system":
            return None
        state["poll_count"] = state.get("poll_count", 0) + 1
        return (503, {"error": "booting"}) if state["poll_count"] < 5 else (200, {"version": "7.1"})

    shell = {"main": """until reply=$(call_api GET /system); do sleep 0.2; done
[[ $(jq -r .version <<<"$reply") == 7.2 ]] || exit_with_error 'wrong version'"""}


class OneOfThreePolledDevicesStaysDown(NetworkScenario):
    """main polls three devices in turn. The first never becomes ready."""
    kinds, error, has_race, device_count = "timeout", "TimeoutError", False, 3

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return ("ready" if state["number"] else "booting") if words[-1] == "status" else None

    def read_status(self, number: int) -> str:
        select_device(number)
        return apply_commands("show status")

    def run_main(self) -> None:
        poll_until(lambda: {self.read_status(number) for number in range(3)} == {"ready"}, 1.5, "not ready")


class PollAlsoReadsCancelFlag(NetworkScenario):
    """The job stays queued. Each attempt of main also reads a flag, which is never set."""
    kinds, error, has_race, documents = "timeout", "timed out", False, {"/job": {"state": "queued"}}
    shell = {"main": """for _ in {1..6}; do
  [[ $(call_api GET /job | jq -r .state) == done ]] && exit
  [[ -z $(call_redis get cancel) ]] || exit_with_error canceled
  sleep 0.2
done
exit_with_error 'timed out'"""}


class PipelineHidesFailedDownload(NetworkScenario):
    """The inventory answers 500. Without pipefail the list is empty, and main fails at its check."""
    kinds, error, has_race = "error", "no devices", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (500, {"error": "database is down"}) if path == "/devices" else None

    shell = {"main": """set +o pipefail
curl -sf "$API/devices" | jq -r '.[].name' | sort >devices.txt
call_redis get site
[[ -s devices.txt ]] || exit_with_error 'no devices'"""}


class HeadBreaksPipeline(NetworkScenario):
    """head exits after one line, so sort dies of SIGPIPE and pipefail ends main."""
    kinds, error, has_race, documents = "killed error", "no address", False, {"/pool": {"size": 90000}}
    shell = {"main": """size=$(call_api GET /pool | jq .size)
seq "$size" | sort -r | head -1 || exit_with_error 'no address'"""}


class GrepFindsNoNeighbor(NetworkScenario):
    """The device has no neighbor core1, so grep exits with 1."""
    kinds, error, has_race, documents = "unexpected_value", "uplink", False, {"lldp neighbors": "ge1 edge7"}
    shell = {"main": """echo 'show lldp neighbors' | nc -w1 127.0.0.1 "$DEVICE_PORT" | awk '{print $2}' | grep core1 ||
exit_with_error 'no uplink'"""}


class SequentialProducersFillQueue(NetworkScenario):
    """main expects the element of second, but that of first arrives before it."""
    kinds, error = "reordering observed_write unexpected_value", "unexpected job"
    shell = {"first": "call_redis rpush jobs upgrade", "second": "wait_slot 3; call_redis rpush jobs drain",
             "main": "wait_slot 6; [[ $(call_redis lpop jobs) == drain ]] || exit_with_error 'unexpected job'"}


class WorkerDrainsOwnQueue(NetworkScenario):
    """main pushes two jobs and waits for three."""
    kinds, error, has_race = "timeout", "job is missing", False

    def run_main(self) -> None:
        client = connect_redis()
        client.rpush("jobs", "one", "two")
        for _ in range(3):
            require_condition(client.blpop("jobs", 1), "a job is missing")


class RowPollOutlastsSlowWorker(NetworkScenario):
    """worker completes one task after another, and reaches the last after main has given up."""
    kinds, error = "timeout early_read", "TimeoutError"
    postgres = """CREATE TABLE tasks(id int PRIMARY KEY, done bool);
INSERT INTO tasks SELECT generate_series(1, 6), false"""

    def run_worker(self) -> None:
        database = connect_postgres()
        for number in range(1, 7):
            wait_slot(2 * number)
            run_sql(database, "UPDATE tasks SET done = true WHERE id = %s", number)

    def run_main(self) -> None:
        database = connect_postgres()
        poll_until(lambda: run_sql(database, "SELECT count(*) FROM tasks WHERE NOT done") == [(0,)], 2, "unfinished")


class OperatorKillsHealthyScript(NetworkScenario):
    """reaper kills main, which had only just sent one of its usual requests."""
    kinds, error, delays = "killed", "started", {"show counters": [0.2] * 99}
    documents = {"counters": "0"}
    shell = {"reaper": 'wait_slot 8; kill -9 "$(cat main.pid)"',
             "main": """echo started >&2; echo $$ >main.pid; open_device
for number in {1..25}; do send_command show counters; send_command set port "$number" up; done"""}


class OptionalProbeTimesOutBeforeCheck(NetworkScenario):
    """An optional probe times out, which main ignores. It fails because the hold timeout is not 90."""
    kinds, error, has_race, delays = "unexpected_value", "hold timeout", False, {"GET /optics": [1.5]}
    documents = {"/bgp": {"hold": 180}}

    def run_main(self) -> None:
        with contextlib.suppress(OSError):
            call_api("GET", "/optics", timeout=0.4)
        require_condition(request_json("GET", "/bgp")["hold"] == 90, "the hold timeout is wrong")


class RetriesMeetDifferentErrors(NetworkScenario):
    """The first two attempts find the device busy. The third is refused because the image is corrupt."""
    kinds, error, has_race = "error", "install failed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] != "install":
            return None
        state["attempt_count"] = state.get("attempt_count", 0) + 1
        return "% system busy" if state["attempt_count"] < 3 else "% bad checksum"

    shell = {"main": """open_device
for _ in 1 2 3; do run_cli install 7.2 && exit; sleep 0.3; done
exit_with_error 'install failed'"""}
