"""The second set: waits for a lock or a busy service, and the results of timeouts."""
import fcntl
import os
import signal
import threading
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import requests  # type: ignore[import]
import sqlalchemy

from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class QueuedBehindMigration(Scenario):
    """main's SELECT queues behind migrator's ALTER, which waits for analyst's open transaction on `orders`."""
    kinds, error = "lock_wait", "dashboard is empty"
    postgres = "CREATE TABLE orders(id int PRIMARY KEY); INSERT INTO orders VALUES (1)"

    def run_analyst(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SELECT count(*) FROM orders")
        wait_slot(9)
        database.commit()

    def run_migrator(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        run_sql(database, "ALTER TABLE orders ADD COLUMN note text")

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 700")
        wait_slot(3)
        try:
            run_sql(database, "SELECT id FROM orders WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("dashboard is empty")


class UncommittedUniqueValue(Scenario):
    """discovery's uncommitted INSERT has the same unique MAC address, so main's INSERT exceeds lock_timeout."""
    kinds, error = "lock_wait", "lock timeout"
    postgres = "CREATE TABLE nics(id serial PRIMARY KEY, mac text UNIQUE)"
    shell = {"main": """wait_slot 2; PGOPTIONS='-c lock_timeout=600' psql -c "INSERT INTO nics(mac) VALUES ('0a')" """}

    def run_discovery(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "INSERT INTO nics(mac) VALUES ('0a')")
        wait_slot(10)
        database.rollback()


class MySQLNamedLock(Scenario):
    """nightly holds GET_LOCK('reindex'), so main's GET_LOCK returns 0 after 1 s."""
    kinds, error, mysql = "lock_wait", "skipping is not allowed", "SELECT 1"

    def run_nightly(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "SELECT GET_LOCK('reindex', 5)")
        wait_slot(9)
        run_sql(database, "SELECT RELEASE_LOCK('reindex')")

    def run_main(self) -> None:
        database = connect_mysql()
        wait_slot(2)
        require_condition(run_sql(database, "SELECT GET_LOCK('reindex', 1)")[0][0], "skipping is not allowed")


class DumpLocksTables(Scenario):
    """dump, in another run, holds LOCK TABLES leases READ, so main's UPDATE exceeds its read_timeout."""
    kinds, error, other_run = "lock_wait", "renewal failed", ("dump",)
    mysql = "CREATE TABLE leases(id int PRIMARY KEY, hours int); INSERT INTO leases VALUES (1, 2)"

    def run_dump(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "LOCK TABLES leases READ")
        wait_slot(9)
        run_sql(database, "UNLOCK TABLES")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.8)
        wait_slot(2)
        try:
            run_sql(database, "UPDATE leases SET hours = 24 WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("renewal failed")


class RedisWritesPaused(Scenario):
    """failover's CLIENT PAUSE suspends writes, so main's SADD times out."""
    kinds, error = "timeout lock_wait", "Timeout reading"
    shell = {"failover": "wait_slot 1; call_redis client pause 2500 write"}

    def run_main(self) -> None:
        client = connect_redis(0.7)
        wait_slot(4)
        client.sadd("drained", "web3")


class HTTPCheckoutHeld(Scenario):
    """tester holds the reservation /rigs/3/reservation, so each of main's attempts gets 423."""
    kinds, error = "lock_wait write_conflict", "no hardware"
    shell = {"tester": """wait_slot 0; curl -s -X PUT -d '"tester"' "$API/rigs/3/reservation"\n"""
                       'wait_slot 10; curl -s -X DELETE "$API/rigs/3/reservation"',
             "main": """for slot in 2 4 6; do wait_slot $slot; curl -sf -X PUT -d '"ci"' "$API/rigs/3/reservation" """
                     '&& exit; done; exit_with_error "no hardware became available"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (423, {"error": "reserved"}) if method == "PUT" and path in state else None


class PoolExhaustedByThread(Scenario):
    """A slow query of main's second thread occupies the pool's only connection, so the first thread times out."""
    kinds, error, postgres = "timeout lock_wait", "QueuePool limit", "SELECT 1"

    def run_main(self) -> None:
        engine = sqlalchemy.create_engine("postgresql://", pool_size=1, max_overflow=0, pool_timeout=0.6)
        wait_slot(0)
        threading.Thread(target=engine.execute, args=("SELECT pg_sleep(2)",)).start()
        wait_slot(2)
        engine.execute("SELECT now()")


class SharedLockBlocksWriter(Scenario):
    """viewer holds a shared lockf on catalog.dat, so main's alarm expires while it waits for the exclusive one."""
    kinds, error = "lock_wait", "watchdog fired"
    files = {"catalog.dat": "v1"}

    def run_viewer(self) -> None:
        with open("catalog.dat") as catalog:
            fcntl.lockf(catalog, fcntl.LOCK_SH)
            wait_slot(9)

    def run_main(self) -> None:
        signal.signal(signal.SIGALRM, lambda *_: require_condition(False, "watchdog fired"))
        wait_slot(2)
        signal.alarm(1)
        with open("catalog.dat", "a") as catalog:
            fcntl.lockf(catalog, fcntl.LOCK_EX)


class GatewayTimeoutRetried(Scenario):
    """POST /servers takes effect but returns 504, and the adapter's retry creates a second server."""
    kinds, error = "duplicate_retry", "ValueError"
    documents = {"/servers": []}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method == "POST" and not state[path]:
            state[path].append(body)
            return 504, "upstream timed out"
        return None

    def run_main(self) -> None:
        session = requests.Session()
        retry = requests.adapters.Retry(total=2, status_forcelist=[504], allowed_methods=None)
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=retry))
        wait_slot(0)
        session.post(os.environ["API"] + "/servers", json={"size": "large"})
        (server,) = session.get(os.environ["API"] + "/servers").json()


class DeviceRuleAddedTwice(Scenario):
    """main's `add rule` times out after it took effect, and main reconnects and adds the rule again."""
    kinds, error = "duplicate_retry", "table size"
    delays = {"add rule": [1.5]}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "add":
            state["rule count"] = state.get("rule count", 0) + 1
        return None

    def run_main(self) -> None:
        wait_slot(0)
        try:
            Device(0.5).send_command("add rule deny 23")
        except OSError:
            Device().send_command("add rule deny 23")
        require_condition(Device().send_command("show rule count") == "1", "unexpected table size")


class DebitRetriedAfterLockWait(Scenario):
    """main's UPDATE times out behind auditor's lock but runs later, and main's retry debits a second time."""
    kinds, error = "duplicate_retry", "statement does not reconcile"
    mysql = "CREATE TABLE cards(id int PRIMARY KEY, cents int); INSERT INTO cards VALUES (1, 900)"

    def run_auditor(self) -> None:
        database = connect_mysql(False)
        run_sql(database, "SELECT cents FROM cards WHERE id = 1 FOR UPDATE")
        wait_slot(4)
        database.commit()

    def run_main(self) -> None:
        debit = "UPDATE cards SET cents = cents - 100 WHERE id = 1"
        wait_slot(1)
        try:
            run_sql(connect_mysql(read_timeout=0.5), debit)
        except pymysql.OperationalError:
            run_sql(connect_mysql(), debit)
        wait_slot(7)
        require_condition(run_sql(connect_mysql(), "SELECT cents FROM cards WHERE id = 1")[0][0] == 800,
                          "statement does not reconcile")


class TimedOutDeleteTookEffect(Scenario):
    """pruner's DELETE times out and pruner keeps the snapshot in its index, but the deletion took effect."""
    kinds, error = "unknown_outcome half_applied", "restore point is unusable"
    documents = {"/snapshots/mon": {"gigabytes": 3}}
    delays = {"DELETE": [1.5]}
    redis_values = {"restore_point": "mon"}

    def run_pruner(self) -> None:
        wait_slot(0)
        try:
            call_api("DELETE", "/snapshots/mon", timeout=0.5)
            connect_redis().delete("restore_point")
        except requests.Timeout:
            print("kept")

    def run_main(self) -> None:
        wait_slot(8)
        if name := connect_redis().get("restore_point"):
            require_condition(call_api("GET", f"/snapshots/{name}").ok, "restore point is unusable")


class FlockOrderInversion(Scenario):
    """main and mirror take the flocks of source and target in opposite orders, and main's wait expires."""
    kinds, error = "deadlock lock_wait", "copy abandoned"
    shell = {"mirror": "exec 8>target 9>source; wait_slot 0; flock 8; wait_slot 2; flock -w 9 9",
             "main": "exec 8>source 9>target; wait_slot 0; flock 8; wait_slot 3\n"
                     "flock -w 1 9 || exit_with_error 'copy abandoned'"}


class LockRemovedBySweeper(Scenario):
    """sweeper deletes main's lock, so rival takes it and changes the device while main still relies on the lock."""
    kinds, error = "broken_lock overwritten_write", "drift detected"
    shell = {"sweeper": "wait_slot 1; call_redis del mutex:core"}

    def set_banner(self, banner: str, slot: int) -> str:
        client, device = connect_redis(), Device()
        require_condition(client.set("mutex:core", banner, nx=True, ex=60), "busy")
        device.send_command(f"set banner {banner}")
        wait_slot(slot)
        current = device.send_command("show banner")
        client.delete("mutex:core")
        return current

    def run_rival(self) -> None:
        wait_slot(4)
        self.set_banner("green", 8)

    def run_main(self) -> None:
        require_condition(self.set_banner("blue", 6) == "blue", "drift detected")


class MarkerArrivesAfterDeadline(Scenario):
    """main stops polling for the file export.done before exporter creates it."""
    kinds, error = "early_read timeout", "upstream is late"
    shell = {"exporter": "wait_slot 9; touch export.done",
             "main": "for slot in 0 1 2 3 4; do wait_slot $slot; [[ -e export.done ]] && exit; done\n"
                     "exit_with_error 'upstream is late'"}


class OrphanHoldsInheritedLock(Scenario):
    """starter's background child inherited the flock of service.lock and outlives it, so main's wait expires."""
    kinds, error = "lock_wait", "restart blocked"
    shell = {"starter": "wait_slot 0; exec 9>service.lock; flock 9; sleep 3.5 &",
             "main": "wait_slot 4; flock -w 0.8 service.lock true || exit_with_error 'restart blocked'"}
