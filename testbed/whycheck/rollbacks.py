"""Changes across several devices, rollbacks and retries."""
import contextlib
import sys
import time
from typing import Any, Optional

from operations import NetworkScenario, apply_commands, request_json, select_device
from scenario import call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot

Reply = Optional[tuple[int, Any]]


class RejectingFleet(NetworkScenario):
    """Three devices, of which the last refuses an MTU of 9000."""
    device_count, has_race = 3, False
    documents = {"/port": {"mtu": 1500}, "mtu ge1": "1500"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (422, {"error": "unsupported size"}) if state["number"] == 2 and body == {"mtu": 9000} else None

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if state["number"] == 2 and words[-1] == "9000":
            return "% value out of range"
        return super().handle_command(state, words)


class RollbackRefusedByOneDevice(RejectingFleet):
    """The third device rejects the change. The second refuses the rollback, so only it keeps the change."""
    kinds, error = "half_applied", "push failed"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if state["number"] == 1 and body == {"mtu": 1500}:
            return 403, {"error": "read-only window"}
        return super().handle_http(state, method, path, body)

    def run_main(self) -> None:
        for number in range(3):
            select_device(number)
            if not call_api("PUT", "/port", {"mtu": 9000}).ok:
                for changed in range(number):
                    select_device(changed)
                    with contextlib.suppress(OSError):
                        call_api("PUT", "/port", {"mtu": 1500}, timeout=0.6)
                sys.exit("push failed")


class RollbackTimesOutOnOneDevice(RollbackRefusedByOneDevice):
    """The third device rejects the change. The rollback of the second gets no reply, so its state is unknown."""
    kinds = "half_applied error"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if state["number"] == 1 and body == {"mtu": 1500}:
            time.sleep(2)
        return RejectingFleet.handle_http(self, state, method, path, body)


class StagedChangeIsNeverCommitted(RejectingFleet):
    """The third device rejects the staged change, so main commits nowhere. No device has it."""
    kinds, error = "error", "rejected"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "set":
            return super().handle_command(state, ["load", *words[1:]]) or "ok"
        return super().handle_command(state, words)

    def run_main(self) -> None:
        for command in ("set hostname edge", "commit", "set mtu ge1 9000", "commit"):
            for number in range(3):
                select_device(number)
                apply_commands(command)


class ShellPushContinuesAfterRejection(RejectingFleet):
    """The third device, which main configures first, rejects the change. The other two get it."""
    kinds, error = "half_applied", "1 devices failed"
    shell = {"main": """failure_count=0
for API in $(tr ' ' '\\n' <<<"$APIS" | tac); do
  call_api PUT /port '{"mtu": 9000}' >/dev/null 2>&1 || failure_count=$((failure_count + 1))
done
((failure_count == 0)) || exit_with_error "$failure_count devices failed"
"""}


class ParallelPushRejectedByOneDevice(RejectingFleet):
    """xargs configures three devices at once, and the third rejects the change."""
    kinds, error = "half_applied", "422"
    shell = {"main": """tr ' ' '\\n' <<<"$APIS" | xargs -P3 -I{} curl -sSf -X PUT --json '{"mtu": 9000}' {}/port"""}


class VerifiedPushCollectsFailures(RejectingFleet):
    """The third device, which comes first, rejects the change. main verifies the other two and then fails."""
    kinds, error = "half_applied", "some devices failed"

    def run_main(self) -> None:
        failures = []
        for number in (2, 1, 0):
            select_device(number)
            try:
                apply_commands("set mtu ge1 9000", "show mtu ge1")
            except RuntimeError:
                failures.append(number)
        require_condition(not failures, "some devices failed")


class VerifiedRollbackAfterRejection(RejectingFleet):
    """The third device rejects the change. main restores and verifies the other two, so none has it."""
    kinds, error = "error", "change aborted"

    def run_main(self) -> None:
        try:
            for number in range(3):
                select_device(number)
                apply_commands("checkpoint", "set mtu ge1 9000")
        except RuntimeError:
            for number in range(2):
                select_device(number)
                apply_commands("rollback", "show mtu ge1")
            sys.exit("change aborted")


class NetcatPushIgnoresRejection(RejectingFleet):
    """main discards the replies of nc, so it notices only in its check that the third device rejected the change."""
    kinds, error = "half_applied error", "mismatch"
    shell = {"main": """for port in $DEVICE_PORTS; do echo 'set mtu ge1 9000' | nc -N 127.0.0.1 "$port" >/dev/null; done
for port in $DEVICE_PORTS; do
  echo 'show mtu ge1' | nc -N 127.0.0.1 "$port" | grep 9000 || exit_with_error mismatch
done"""}


class OtherScriptCompletesPush(RejectingFleet):
    """The third device rejects the change. After main has failed, repair sets 1500 on the first two."""
    kinds, error, bystanders = "error", "status 422", ("telemetry", "repair")

    def run_main(self) -> None:
        for number in range(3):
            select_device(number)
            request_json("PATCH", "/port", {"mtu": 9000})

    def run_repair(self) -> None:
        wait_slot(5)
        for number in range(2):
            select_device(number)
            request_json("PUT", "/port", {"mtu": 1500})


class ThirdDeviceIsDown(RejectingFleet):
    """The last device refuses the connection after two have taken the change."""
    kinds, error = "half_applied error", "onnect"
    shell = {"main": """for url in ${APIS% *} http://127.0.0.1:$CLOSED_PORT; do
  API=$url call_api PUT /port '{"mtu": 9000}'
done"""}


class SaveFailsOnLastDevice(NetworkScenario):
    """Every device takes the change. The last cannot save it, because its flash is full."""
    kinds, error, device_count, has_race = "error half_applied", "rejected", 3, False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% no space left on flash" if state["number"] == 2 and words[0] == "write" else None

    def run_main(self) -> None:
        for number in range(3):
            select_device(number)
            apply_commands("set ntp server 192.0.2.7", "write memory")


class DeletionOfMissingVlanIsRejected(NetworkScenario):
    """The second device never had VLAN 30 and rejects its deletion. No device has the VLAN afterwards."""
    kinds, error, device_count, has_race = "error", "rejected", 2, False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% vlan does not exist" if state["number"] == 1 and words[0] == "delete" else None

    def run_main(self) -> None:
        for number in range(2):
            select_device(number)
            apply_commands("delete vlan 30")


class DeviceAcknowledgesAndDropsChange(NetworkScenario):
    """The second device answers ok and keeps its old value."""
    kinds, error, device_count, has_race = "unexpected_value half_applied external_write", "differ", 3, False
    documents = {"mtu ge1": "1500"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "ok" if state["number"] == 1 and words[0] == "set" else None

    def run_main(self) -> None:
        values = set()
        for number in range(3):
            select_device(number)
            values.add(apply_commands("set mtu ge1 9000", "show mtu ge1"))
        require_condition(len(values) == 1, "the devices differ")


class AlertFailsAfterRejection(NetworkScenario):
    """The device rejects the change. The alert that main then sends fails too, which it ignores."""
    kinds, error, has_race = "error", "change failed", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return {"/port": (400, {"error": "bad speed"}), "/chat": (401, {"error": "token revoked"})}.get(path)

    def run_main(self) -> None:
        if not call_api("PUT", "/port", {"speed": 7}).ok:
            call_api("POST", "/chat", {"text": "change failed"})
            sys.exit("change failed")


class ShellTrapFailsAfterTimeout(NetworkScenario):
    """The upload times out. The trap's request to close the ticket is rejected, which does not matter."""
    kinds, error, has_race, delays = "timeout unknown_outcome", "timed out", False, {"PUT /image": [2.0]}
    shell = {"main": """trap 'call_api PATCH /tickets/7 "{}" || true' EXIT
API_TIMEOUT=0.7 call_api PUT /image '{"version": "7.2"}'"""}


class EveryRetryOfWriteTimesOut(NetworkScenario):
    """The device applies each of three attempts, and answers each too late."""
    kinds, error, has_race, delays = "timeout unknown_outcome", "unreachable", False, {"set": [1.5] * 3}

    def run_main(self) -> None:
        for _ in range(3):
            with contextlib.suppress(TimeoutError):
                apply_commands("set mtu ge1 9000", timeout=0.4)
                return
        sys.exit("device unreachable")


class RetryAfterResetIsInvalid(NetworkScenario):
    """The service drops the first request. It rejects the retry for its content, as it would have the first."""
    kinds, error, has_race = "error", "status 400", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if path == "/hosts" and not state.get("has_dropped"):
            state["has_dropped"] = True
            raise ConnectionError
        return (400, {"error": "site not found"}) if path == "/hosts" else None

    def run_main(self) -> None:
        with contextlib.suppress(OSError):
            request_json("POST", "/hosts", {"name": "sw9", "site": "xyz"})
        request_json("POST", "/hosts", {"name": "sw9", "site": "xyz"})


class FailoverReadsOldStandby(NetworkScenario):
    """The primary times out, and the standby that main then asks has an old generation."""
    kinds, error, has_race, device_count = "timeout unexpected_value", "too old", False, 2

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        if path == "/generation":
            time.sleep(2 * (1 - state["number"]))
            return 200, {"value": 12 - state["number"]}
        return None

    def run_main(self) -> None:
        for number in range(2):
            select_device(number)
            with contextlib.suppress(OSError):
                require_condition(request_json("GET", "/generation", timeout=0.5)["value"] == 12, "too old")


class TransactionRolledBackAfterDeviceError(NetworkScenario):
    """The device rejects the VLAN, so main rolls its database transaction back and checks that."""
    kinds, error, has_race, postgres = "error", "not provisioned", False, "CREATE TABLE vlans(id int PRIMARY KEY)"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% invalid identifier" if "5000" in words else None

    def run_main(self) -> None:
        database = connect_postgres(autocommit=False)
        run_sql(database, "INSERT INTO vlans VALUES (5000)")
        try:
            apply_commands("create vlan 5000")
            database.commit()
        except RuntimeError:
            database.rollback()
            sys.exit(f"not provisioned, {run_sql(database, 'SELECT count(*) FROM vlans')[0][0]} remain")


class RollbackErasesOtherChange(NetworkScenario):
    """upgrade restores its checkpoint, which erases the setting that main had made since."""
    kinds, error, documents = "overwritten_write lost_update", "not set", {"mtu ge1": "1500"}

    def run_upgrade(self) -> None:
        apply_commands("checkpoint", "set boot image 7.2")
        wait_slot(4)
        apply_commands("rollback")

    def run_main(self) -> None:
        wait_slot(2)
        apply_commands("set mtu ge1 9000")
        wait_slot(6)
        require_condition(apply_commands("show mtu ge1") == "9000", "not set")


class OwnCleanUpRemovesInput(NetworkScenario):
    """main deletes its own token and then sends the missing value, which the service rejects."""
    kinds, error, has_race = "error unexpected_value", "status 400", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Reply:
        return (400, {"error": "owner is required"}) if body == {"owner": None} else None

    def run_main(self) -> None:
        client = connect_redis()
        client.set("change:owner", "alice")
        client.delete("change:owner")
        request_json("PUT", "/change", {"owner": client.get("change:owner")})


class FailureHandlerResetsState(NetworkScenario):
    """The state was left as dirty before the run. main refuses to start, and resets it."""
    kinds, error, has_race, redis_values = "unexpected_value", "did not finish", False, {"state": "dirty"}

    def run_main(self) -> None:
        client = connect_redis()
        if client.get("state") != "clean":
            client.set("state", "clean")
            sys.exit("the last run did not finish")
