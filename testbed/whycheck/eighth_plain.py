"""The eighth set: failures in which no second client takes part."""
import contextlib
import os
import pathlib
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import daemons
from fleet import open_orm_session, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import connect_mysql, connect_postgres, connect_redis, require_condition, run_sql, wait_slot

ERROR = "error_reply error script_error network_error"


class SoloScenario(NetworkScenario):
    has_race = False


class FlashWriteOutlastsReadTimeout(SoloScenario):
    """The device takes 2.5 s to write its flash, and main waits for 1 s."""
    kinds, error, delays = "timeout", "configuration not persisted", {"write memory": [2.5]}
    shell = {"main": """open_device; wait_slot 2; run_cli set logging host 10.0.0.7
DEVICE_TIMEOUT=1 run_cli write memory || exit_with_error 'configuration not persisted'"""}


class FlowSelfJoinExceedsStatementLimit(SoloScenario):
    """main's own quadratic query exceeds statement_timeout. No lock is involved."""
    kinds, error = "timeout", "statement timeout"
    postgres = "CREATE TABLE flows AS SELECT generate_series(1, 30000) AS id"

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 900")
        wait_slot(3)
        run_sql(database, "SELECT count(*) FROM flows a, flows b WHERE a.id + b.id = 77")


class SnmpAgentStoppedOnPdu(SoloScenario):
    """No SNMP agent listens on the port, so all of main's requests time out."""
    kinds, error = "timeout network_error", "power reading unavailable"
    shell = {"main": f"""wait_slot 2; call_api PUT /polls/pdu1 '{{}}'
snmpget -t 0.4 -r 2 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 2>>jobs.log ||
exit_with_error 'power reading unavailable'"""}


class AuditHelperWaitsForOwnTransaction(SoloScenario):
    """main's second connection waits for a row that its first connection has updated and not committed."""
    kinds, error = "lock_wait timeout deadlock", "Lock wait timeout"
    mysql = "CREATE TABLE racks(id int PRIMARY KEY, owner text, editor text); INSERT INTO racks(id) VALUES (1)"

    def run_main(self) -> None:
        database = connect_mysql(False)
        wait_slot(2)
        run_sql(database, "UPDATE racks SET owner = 'storage' WHERE id = 1")
        audit_database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        run_sql(audit_database, "UPDATE racks SET editor = 'cron' WHERE id = 1")


class ComplianceTaskStaysQueued(SoloScenario):
    """The controller never starts main's task, so main polls an unchanged status until its deadline."""
    kinds, error, documents = "timeout", "scan did not finish", {"/tasks": [], "/tasks/1": {"state": "queued"}}

    def run_main(self) -> None:
        wait_slot(2)
        path = f"/tasks/{request_json('POST', '/tasks', {'type': 'scan'})['id']}"
        poll_until(lambda: request_json("GET", path)["state"] == "done", 1.5, "scan did not finish")


class CurlRetryBooksTwoCrossConnects(SoloScenario):
    """main's first POST takes effect but times out, and the retry of curl applies it a second time."""
    kinds, error = "duplicate_retry retry_applied_twice retry", "order reconciliation failed"
    documents, delays = {"/bookings": []}, {"POST /bookings": [1.5]}
    shell = {"main": """wait_slot 2; curl -sf -m 0.7 --retry 2 --json '{"panel": 4}' "$API/bookings"
[[ $(call_api GET /bookings | jq length) == 1 ]] || exit_with_error 'order reconciliation failed'"""}


class PlannedDeviceHasNullAddress(SoloScenario):
    """The inventory returns a device whose address is null, and main does not handle that."""
    kinds, error = ERROR, "NoneType"
    documents = {"/devices": [{"ip": "10.0.0.1/24"}, {"ip": None}, {"ip": "10.0.0.3/24"}]}

    def ping_device(self, device: dict[str, Any]) -> str:
        address = device["ip"].split("/")[0]
        return apply_commands("ping " + address)

    def run_main(self) -> None:
        wait_slot(2)
        devices = request_json("GET", "/devices")
        wait_slot(6)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(self.ping_device, devices))


class ReplicaPortRefusesReport(SoloScenario):
    """main connects to a PostgreSQL replica that is down, and each of its three attempts is refused."""
    kinds, error = ERROR, "capacity report skipped"
    shell = {"main": """wait_slot 2
for _ in 1 2 3; do PGPORT=$CLOSED_PORT query_postgres 'SELECT 1' 2>>jobs.log && exit; sleep 0.3; done
call_redis incr stats:skipped; exit_with_error 'capacity report skipped'"""}


class TcamFullOnThirdRule(SoloScenario):
    """The device has capacity for two rules and rejects main's third, which leaves the filter half applied."""
    kinds, error = ERROR + " half_applied", "filter is incomplete"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% hardware resources exhausted" if words[:3] == ["set", "rule", "30"] else None

    def run_main(self) -> None:
        wait_slot(2)
        applied = []
        for sequence in (10, 20, 30):
            with contextlib.suppress(RuntimeError):
                applied.append(apply_commands(f"set rule {sequence} permit"))
        wait_slot(6)
        request_json("PUT", "/filters/edge", {"rule_count": len(applied)})
        require_condition(len(applied) == 3, "filter is incomplete")


class OrmRejectsReservedVlanNumber(SoloScenario):
    """main's input contains VLAN 4095, which violates a check constraint at COMMIT."""
    kinds, error, files = ERROR, "import rejected", {"vlans.csv": "100\n4095\n"}
    postgres = "CREATE TABLE vlans(id int PRIMARY KEY CHECK (id < 4095))"

    def run_main(self) -> None:
        session, model = open_orm_session("vlans")
        wait_slot(3)
        session.add_all(model(id=int(line)) for line in pathlib.Path("vlans.csv").read_text().split())
        try:
            session.commit()
        except Exception:
            session.rollback()
            raise SystemExit("import rejected")


class RedisMemoryLimitRejectsSnapshot(SoloScenario):
    """main's snapshots exceed maxmemory, so Redis rejects a write with an OOM error."""
    kinds, error, setup = ERROR, "maxmemory", 'redis-cli -p "$REDIS_PORT" config set maxmemory 3mb'

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(11)
        for index in range(60):
            client.set(f"snapshot:{index}", "route 10.0.0.0/8\n" * 4000)


class IpamUnavailableThroughBackoff(SoloScenario):
    """The IPAM answers 503 to each of main's attempts."""
    kinds, error = ERROR, "no prefix was assigned"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (503, {"error": "upstream unavailable"}) if path.startswith("/ipam") else None

    def run_main(self) -> None:
        wait_slot(2)
        for attempt in range(4):
            with contextlib.suppress(RuntimeError):
                request_json("POST", "/ipam/prefixes", {"length": 31})
                return
            time.sleep(0.1 * 2 ** attempt)
        raise SystemExit("no prefix was assigned")


class TemplateMissingForNewPlatform(SoloScenario):
    """The inventory names a platform for which no template file exists."""
    kinds, error, documents = ERROR, "nothing to push", {"/devices/3": {"platform": "srl"}}
    files = {"templates/eos.j2": "hostname {{ name }}\n"}

    def run_main(self) -> None:
        wait_slot(2)
        platform = request_json("GET", "/devices/3")["platform"]
        require_condition(os.path.exists(f"templates/{platform}.j2"), "nothing to push")


class AgentCrashesOnRouteDump(SoloScenario):
    """The device agent closes the connection when main requests its routing table."""
    kinds, error = ERROR, "session closed"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["get", "routes"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        wait_slot(3)
        apply_commands("terminal length 0", "get version", "get routes all")


class RemoteReloadToolNotInstalled(SoloScenario):
    """The command that main runs over SSH does not exist on the device, so ssh exits with status 127."""
    kinds, error, setup, server = ERROR + " child_failure", "activation failed", daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"main": f"""wait_slot 2; call_api PUT /changes/4 '"started"'
{daemons.SSH_COMMAND} 'frr-reload --reload' >>jobs.log 2>&1 || exit_with_error 'activation failed'"""}
