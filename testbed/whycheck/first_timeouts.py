"""The first set: waits for a lock or a busy service, and the results of timeouts."""
import socket
import sqlite3
import subprocess
from typing import Any, Optional

import pymysql  # type: ignore[import]
import requests  # type: ignore[import]

from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class PostgresRowLockTimeout(Scenario):
    """billing holds the row lock of invoices 7 in an open transaction, so main's UPDATE exceeds lock_timeout."""
    kinds, error = "lock_wait", "could not close the period"
    postgres = "CREATE TABLE invoices(id int PRIMARY KEY, state text); INSERT INTO invoices VALUES (7,'new'),(8,'new')"

    def run_billing(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE invoices SET state = 'sent' WHERE id = 7")
        wait_slot(8)
        database.commit()

    def run_reminder(self) -> None:
        database = connect_postgres(False)
        wait_slot(1)
        run_sql(database, "UPDATE invoices SET state = 'late' WHERE id = 8")
        wait_slot(8)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 700")
        wait_slot(2)
        try:
            run_sql(database, "UPDATE invoices SET state = 'closed' WHERE id = 7")
        except Exception:
            raise SystemExit("could not close the period")


class RedisBusyScript(Scenario):
    """compactor's long Lua script blocks Redis, so main's HGETALL times out."""
    kinds, error = "timeout", "Timeout reading"

    def run_compactor(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.eval("local s = redis.call('TIME')[1] while redis.call('TIME')[1] - s < 3 do end return 1", 0)

    def run_main(self) -> None:
        client = connect_redis(0.7)
        client.ping()
        wait_slot(2)
        client.hgetall("routes:edge")


class RetriedCharge(Scenario):
    """main's POST /charges times out after it took effect, and the retry applies it again."""
    kinds, error = "duplicate_retry", "ledger does not balance"
    documents = {"/charges": []}
    delays = {"POST /charges": [1.5]}

    def run_main(self) -> None:
        for _ in range(3):
            try:
                call_api("POST", "/charges", {"customer": "kim", "cents": 1250}, timeout=0.6)
                break
            except requests.Timeout:
                continue
        total = sum(charge["cents"] for charge in call_api("GET", "/charges").json())
        require_condition(total == 1250, "ledger does not balance")


class FlockTimeout(Scenario):
    """backup holds the flock of repository.lock, so main's flock -w 1 expires."""
    kinds, error = "lock_wait", "giving up"
    shell = {"backup": "wait_slot 0; exec 9>repository.lock; flock 9; wait_slot 10",
             "main": "wait_slot 2; exec 9>repository.lock; flock -w 1 9 || exit_with_error 'giving up for tonight'"}


class RedisLockPolling(Scenario):
    """upgrade holds the redis-py lock maintenance:pod4 for longer than main's blocking_timeout."""
    kinds, error = "lock_wait", "Unable to acquire"

    def run_upgrade(self) -> None:
        wait_slot(0)
        with connect_redis().lock("maintenance:pod4", timeout=30):
            wait_slot(9)

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("maintenance:pod4", timeout=30, blocking_timeout=0.8):
            Device().send_command("set mtu 9000")


class MySQLMetadataLock(Scenario):
    """report's open transaction read the table assets and holds its metadata lock, so main's ALTER times out."""
    kinds, error = "lock_wait", "Lock wait timeout"
    mysql = "CREATE TABLE assets(id int PRIMARY KEY); INSERT INTO assets VALUES (1),(2)"

    def run_report(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        run_sql(database, "SELECT count(*) FROM assets")
        wait_slot(10)
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql()
        run_sql(database, "SET lock_wait_timeout = 1")
        wait_slot(2)
        run_sql(database, "ALTER TABLE assets ADD COLUMN rack int")


class BusyAPIFromOtherRun(Scenario):
    """exporter, in another run, occupies the single-threaded API with GET /export, so main's curl times out."""
    kinds, error = "timeout", "inventory unavailable"
    is_serial, other_run = True, ("exporter",)
    documents = {"/export": [1, 2], "/hosts/web1": {"rack": 4}}
    delays = {"GET /export": [2.5]}
    shell = {"exporter": 'wait_slot 0; curl -sf "$API/export"',
             "main": 'wait_slot 2; curl -sf -m 1 "$API/hosts/web1" || exit_with_error "inventory unavailable"'}


class DeviceLateReply(Scenario):
    """main abandons `show temperature`, reuses the session, and reads its late reply as that of `show firmware`."""
    kinds, error = "misattributed_reply", "unsupported release"
    documents = {"temperature": "41", "firmware": "9.3.1"}
    delays = {"show temperature": [1.2]}

    def run_main(self) -> None:
        device = Device(0.8)
        try:
            device.send_command("show temperature")
        except socket.timeout:
            print("sensor skipped")
        require_condition(device.send_command("show firmware").startswith("9."), "unsupported release")


class EtcdLockHeld(Scenario):
    """rollout holds the etcd lock `deploy`, so main's `etcdctl lock` is ended by timeout(1)."""
    kinds, error = "lock_wait", "deployment window missed"
    shell = {"rollout": 'wait_slot 0; etcdctl lock "$PREFIX/deploy" sleep 3.5',
             "main": 'wait_slot 4; timeout 1.2 etcdctl lock "$PREFIX/deploy" true ||\n'
                     'exit_with_error "deployment window missed"'}


class ExpiredRedisLease(Scenario):
    """main's lock lease:dns expires during its work and second takes it, so main's release fails."""
    kinds, error = "expired_lock", "no longer owned"

    def run_main(self) -> None:
        wait_slot(0)
        with connect_redis().lock("lease:dns", timeout=0.5):
            wait_slot(6)

    def run_second(self) -> None:
        wait_slot(4)
        with connect_redis().lock("lease:dns", timeout=10):
            wait_slot(8)


class AdvisoryLockStatementTimeout(Scenario):
    """migrator, in another run, holds advisory lock 4242, so main's request for it exceeds statement_timeout."""
    kinds, error = "lock_wait", "statement timeout"
    postgres, other_run = "SELECT 1", ("migrator",)

    def run_migrator(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        run_sql(database, "SELECT pg_advisory_lock(4242)")
        wait_slot(9)
        run_sql(database, "SELECT pg_advisory_unlock(4242)")

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 800")
        wait_slot(2)
        run_sql(database, "SELECT pg_advisory_lock(%s)", 4242)


class MySQLGapLock(Scenario):
    """planner's SELECT FOR UPDATE locks the range of slots 10 to 20, so main's INSERT of 15 times out."""
    kinds, error = "lock_wait", "booking failed"
    mysql = "CREATE TABLE slots(id int PRIMARY KEY); INSERT INTO slots VALUES (10), (20), (30)"

    def run_planner(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        run_sql(database, "SELECT id FROM slots WHERE id BETWEEN 10 AND 20 FOR UPDATE")
        wait_slot(12)
        database.rollback()

    def run_main(self) -> None:
        database = connect_mysql()
        run_sql(database, "SET innodb_lock_wait_timeout = 1")
        wait_slot(2)
        try:
            run_sql(database, "INSERT INTO slots VALUES (15)")
        except pymysql.OperationalError:
            raise SystemExit("booking failed")


class MySQLClientTimeoutOnLock(Scenario):
    """rotation holds the row lock of certificates 3, so main's DELETE exceeds PyMySQL's read_timeout."""
    kinds, error = "lock_wait", "Lost connection"
    mysql = "CREATE TABLE certificates(id int PRIMARY KEY, days int); INSERT INTO certificates VALUES (3, 1)"

    def run_rotation(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        run_sql(database, "UPDATE certificates SET days = 90 WHERE id = 3")
        wait_slot(9)
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.8)
        wait_slot(2)
        run_sql(database, "DELETE FROM certificates WHERE id = 3")


class CurlRetriesTicket(Scenario):
    """curl --retry repeats a POST that timed out after it took effect, so two tickets exist."""
    kinds, error = "duplicate_retry", "on-call was paged"
    documents = {"/tickets": []}
    delays = {"POST /tickets": [2]}
    shell = {"main": """wait_slot 0; curl -s -m 0.7 --retry 2 -d '{"title": "fan"}' "$API/tickets"\n"""
                     '[[ $(curl -s "$API/tickets" | jq length) == 1 ]] || exit_with_error "on-call was paged twice"'}


class RedisRetryOnTimeout(Scenario):
    """snapshot blocks Redis, main's INCRBY times out, and redis-py's retry applies it a second time."""
    kinds, error = "duplicate_retry", "over budget"

    def run_snapshot(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.execute_command("DEBUG", "SLEEP", 1.6)

    def run_main(self) -> None:
        client = connect_redis(0.9, retry_on_timeout=True)
        client.ping()
        wait_slot(1)
        client.incrby("spend", 60)
        wait_slot(9)
        require_condition(int(client.get("spend")) <= 100, "over budget")


class DeviceConfigurationLock(Scenario):
    """operator holds the device's configuration lock during all of main's attempts."""
    kinds, error = "lock_wait", "change not pushed"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "lock":
            if state.get("locked"):
                return "% database is in use"
            state["locked"] = True
        elif words[0] == "unlock":
            state["locked"] = False
        return None

    def run_operator(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("lock candidate")
        wait_slot(8)
        device.send_command("unlock candidate")

    def run_main(self) -> None:
        device = Device()
        for slot in range(2, 6):
            wait_slot(slot)
            if device.send_command("lock candidate") == "ok":
                return
        raise SystemExit("change not pushed")


class DeviceBusyWithDiagnostics(Scenario):
    """support's `show tech-support` occupies the device, so main's `show version` times out."""
    kinds, error, is_serial = "timeout", "device is unreachable", True
    documents = {"tech-support": "done", "version": "4.1"}
    delays = {"show tech": [2.5]}

    def run_support(self) -> None:
        wait_slot(0)
        Device().send_command("show tech-support")

    def run_poller(self) -> None:
        wait_slot(1)
        Device().send_command("show version")

    def run_main(self) -> None:
        wait_slot(3)
        try:
            Device(0.7).send_command("show version")
        except OSError:
            raise SystemExit("device is unreachable")


class RetriedCreateConflicts(Scenario):
    """main's POST /networks times out after it took effect, and the retry is rejected with 409."""
    kinds, error = "duplicate_retry", "provisioning stopped"
    documents = {"/networks": []}
    delays = {"POST /networks": [1.5]}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (409, {"error": "exists"}) if method == "POST" and body in state[path] else None

    def run_main(self) -> None:
        try:
            reply = call_api("POST", "/networks", {"name": "dmz"}, timeout=0.6)
        except requests.Timeout:
            reply = call_api("POST", "/networks", {"name": "dmz"})
        require_condition(reply.ok, "provisioning stopped")


class ChildWaitsForParentLock(Scenario):
    """main holds the row lock of hosts 1 while its psql child updates the row, so subprocess.run times out."""
    kinds, error = "lock_wait deadlock", "hook did not finish"
    postgres = "CREATE TABLE hosts(id int PRIMARY KEY, state text); INSERT INTO hosts VALUES (1, 'new')"

    def run_main(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SELECT * FROM hosts WHERE id = 1 FOR UPDATE")
        try:
            subprocess.run(["psql", "-c", "UPDATE hosts SET state = 'ready' WHERE id = 1"], timeout=2)
        except subprocess.TimeoutExpired:
            raise SystemExit("hook did not finish")


class SqliteDatabaseLocked(Scenario):
    """importer holds SQLite's write lock on state.db for longer than main's busy timeout."""
    kinds, error = "lock_wait", "database is locked"

    def run_importer(self) -> None:
        database = sqlite3.connect("state.db", isolation_level=None)
        database.execute("BEGIN IMMEDIATE")
        database.execute("CREATE TABLE rows(id)")
        wait_slot(8)
        database.execute("COMMIT")

    def run_main(self) -> None:
        wait_slot(2)
        sqlite3.connect("state.db", timeout=0.6).execute("CREATE TABLE marks(id)")


class MkdirLockLeftBehind(Scenario):
    """earlier creates the directory sync.lock and exits without removing it, so main's attempts all fail."""
    kinds, error = "lock_wait", "another instance"
    shell = {"earlier": "wait_slot 0; mkdir sync.lock",
             "main": 'for slot in 2 3 4 5; do wait_slot $slot; mkdir sync.lock 2>/dev/null && exit; done\n'
                     'exit_with_error "another instance seems to be active"'}


class StolenReply(Scenario):
    """drainer pops the element of `results` that main waits for, so main's BLPOP times out."""
    kinds, error = "missed_message", "worker never answered"
    shell = {"worker": "wait_slot 3; call_redis rpush results finished"}

    def run_drainer(self) -> None:
        wait_slot(0)
        connect_redis().blpop("results", 5)

    def run_main(self) -> None:
        wait_slot(1)
        require_condition(connect_redis().blpop("results", 2), "worker never answered")


class HalfAppliedAcl(Scenario):
    """pusher's second of three ACL changes times out and it stops, so main finds only some ports changed."""
    kinds, error = "half_applied unknown_outcome", "policy differs"
    documents = {"port p1 acl": "old", "port p2 acl": "old", "port p3 acl": "old"}
    delays = {"set port p2": [2]}

    def run_pusher(self) -> None:
        device = Device(0.5)
        wait_slot(0)
        try:
            for port in ("p1", "p2", "p3"):
                device.send_command(f"set port {port} acl strict")
        except OSError:
            print("will continue tomorrow")

    def run_main(self) -> None:
        wait_slot(6)
        device = Device()
        policies = {device.send_command(f"show port {port} acl") for port in ("p1", "p2", "p3")}
        require_condition(len(policies) == 1, "policy differs between ports")
