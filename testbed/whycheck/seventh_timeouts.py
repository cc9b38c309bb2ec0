"""The seventh set: timeouts in which another client takes part."""
import os
import queue
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import daemons
from fleet import connect_etcd, define_django_model, get_etcd_key, get_json, open_orm_session, poll_until
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class NamedLockOverrunByCron(NetworkScenario):
    """The previous cron instance still holds the GET_LOCK lock during a slow walk, so main's GET_LOCK returns 0."""
    kinds, error, other_run = "lock_wait timeout", "polling cycle skipped", ("previous",)
    mysql, delays = "CREATE TABLE polls(host text)", {"walk": [3]}

    def poll_devices(self, slot: int) -> None:
        database = connect_mysql()
        lock_name = os.environ["PGDATABASE"] + ".poller"
        wait_slot(slot)
        require_condition(run_sql(database, "SELECT GET_LOCK(%s, 1)", lock_name)[0][0], "polling cycle skipped")
        apply_commands("walk interfaces")
        run_sql(database, "INSERT INTO polls VALUES ('core1')")
        run_sql(database, "SELECT RELEASE_LOCK(%s)", lock_name)

    def run_previous(self) -> None:
        self.poll_devices(1)

    def run_main(self) -> None:
        self.poll_devices(4)


class ParallelWalksQueueAhead(NetworkScenario):
    """sweep's six threads queue 0.6 s commands on the serial agent, and main's command waits behind them."""
    kinds, error, is_serial, delays = "timeout lock_wait", "health check failed", True, {"walk": [0.6] * 6}
    shell = {"main": """open_device; wait_slot 4
DEVICE_TIMEOUT=0.9 run_cli show system uptime || exit_with_error 'health check failed'"""}

    def run_sweep(self) -> None:
        wait_slot(2)
        with ThreadPoolExecutor(6) as executor:
            list(executor.map(apply_commands, [f"walk linecard{index}" for index in range(6)]))


class ZoneFlockHeldByTransfer(NetworkScenario):
    """transfer holds the flock of the zone during a slow API call, so main's `flock -w 1` gives up."""
    kinds, error, delays = "lock_wait timeout", "zone was not regenerated", {"PUT /secondary": [3]}
    shell = {"transfer": "wait_slot 1; exec 9>zone.lock; flock 9; call_api PUT /secondary '{}'",
             "main": """wait_slot 4; flock -w 1 zone.lock sh -c 'echo "sw1 A 10.0.0.1" >>zone.db' ||
exit_with_error 'zone was not regenerated'"""}


class PortShutDuringConvergence(NetworkScenario):
    """powersave disables the uplink that main enabled, so the BGP session for which main waits stays idle."""
    kinds, error = "overwritten_write observed_write write_conflict", "peer did not converge"
    shell = {"powersave": "open_device; wait_slot 4; run_cli set admin xe1 down"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["show", "bgp"]:
            return "Established" if state.get("admin xe1") == "up" else "Idle"
        return None

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("set admin xe1 up", "set neighbor xe1 10.0.0.2")
        wait_slot(7)
        poll_until(lambda: apply_commands("show bgp 10.0.0.2") == "Established", 1, "peer did not converge")


class JobCancelledByNewerPush(NetworkScenario):
    """hotfix replaces main's job on the controller, so the status for which main polls never appears."""
    kinds, error = "overwritten_write write_conflict", "controller did not finish"
    shell = {"hotfix": "wait_slot 4; call_api PUT /fabric/deployment '{\"revision\": 92}'"}

    def run_main(self) -> None:
        wait_slot(1)
        request_json("PUT", "/fabric/deployment", {"revision": 91})
        apply_commands("show system uptime")
        wait_slot(7)
        poll_until(lambda: get_json("/fabric/deployment")["revision"] == 91, 1, "controller did not finish")


class SshCommandWaitsForRemoteLock(NetworkScenario):
    """patcher's SSH command holds the package lock on the remote host, so main's SSH command times out."""
    kinds, error = "lock_wait timeout", "remote command produced no output"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"patcher": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/packages.lock sleep 4.5"'}

    def run_main(self) -> None:
        wait_slot(-1)
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        try:
            client.exec_command(f"flock {os.getcwd()}/packages.lock echo installed", timeout=1.5)[1].read()
        except socket.timeout:
            sys.exit("remote command produced no output")


class EtcdctlLockHeldByDrain(NetworkScenario):
    """drain runs a long command under `etcdctl lock`, so main's `etcdctl lock` is killed by timeout."""
    kinds, error = "lock_wait timeout", "maintenance step timed out"
    shell = {"drain": 'wait_slot 0; etcdctl lock "$PREFIX/spine" sleep 4',
             "main": """wait_slot 5; timeout 1.5 etcdctl lock "$PREFIX/spine" true 2>/dev/null ||
exit_with_error 'maintenance step timed out'"""}


class LeaderLeaseOutlivesProcess(NetworkScenario):
    """previous exited without revoking its 60 s leader lease, so main's election transaction never succeeds."""
    kinds, error = "lock_wait timeout", "still on standby"

    def run_previous(self) -> None:
        client = connect_etcd()
        wait_slot(1)
        client.put(get_etcd_key("leader"), "controller-a", client.lease(60))

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(5)
        poll_until(lambda: client.put_if_not_exists(get_etcd_key("leader"), "controller-b"), 1, "still on standby")


class ExportStarvesInventoryWorker(NetworkScenario):
    """export, in another run, occupies the only worker of the inventory, so main's Node.js request times out."""
    kinds, error, is_serial, other_run = "timeout lock_wait", "inventory is unreachable", True, ("export",)
    delays = {"PUT /reports": [3.8]}
    files = {"lookup.js": """require('http').get(process.env.API + '/alerts', {timeout: 900}, reply => reply.resume())
.on('timeout', () => { console.error('inventory is unreachable'); process.exit(1); });"""}
    shell = {"export": "wait_slot 2; call_api PUT /reports/cables '{\"limit\": 0}'",
             "main": "wait_slot 4; node lookup.js"}


class SnapshotHidesCompletion(NetworkScenario):
    """main polls inside a REPEATABLE READ transaction that began before worker's update, so it never sees it."""
    kinds, error, control_slots = "stale_read early_read", "upgrade was not confirmed", {"worker": -6}
    mysql = "CREATE TABLE tasks(id int PRIMARY KEY, done int); INSERT INTO tasks VALUES (6, 0)"
    shell = {"worker": "wait_slot 5; query_mysql 'UPDATE tasks SET done = 1 WHERE id = 6'"}

    def run_main(self) -> None:
        database = connect_mysql(False)
        wait_slot(2)
        poll_until(lambda: run_sql(database, "SELECT done FROM tasks WHERE id = 6")[0][0], 2,
                   "upgrade was not confirmed")


class UnindexedPurgeLocksLeases(NetworkScenario):
    """purge's DELETE scans an unindexed column and locks every row, so main's update of another lease times out."""
    kinds, error = "lock_wait timeout", "Lock wait timeout"
    mysql = "CREATE TABLE leases(id int PRIMARY KEY, age int); INSERT INTO leases VALUES (1, 90), (2, 1)"

    def run_purge(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "DELETE FROM leases WHERE age > 30")
        call_api("PUT", "/archive/leases", [1])
        wait_slot(14)
        database.commit()

    def run_main(self) -> None:
        session, model = open_orm_session("leases", "mysql+pymysql://", creator=lambda: connect_mysql(
            False, init_command="SET innodb_lock_wait_timeout = 1"))
        wait_slot(4)
        session.get(model, 2).age = 0
        try:
            session.commit()
        except Exception as error:
            sys.exit(f"renewal failed: {error.__cause__}")


class LookupQueuedBehindMigration(NetworkScenario):
    """migrate's ALTER TABLE waits for report's open transaction, and main's SELECT queues behind the ALTER TABLE."""
    kinds, error = "lock_wait timeout", "statement timeout"
    postgres = "CREATE TABLE circuits(id int, carrier text); INSERT INTO circuits VALUES (1, 'colt')"
    shell = {"report": "wait_slot 0; { echo 'BEGIN; TABLE circuits;'; wait_slot 14; echo 'COMMIT;'; } | psql",
             "migrate": "wait_slot 3; query_postgres 'ALTER TABLE circuits ADD sla text'",
             "main": """export PGOPTIONS='-c statement_timeout=1s'; wait_slot 6
query_postgres 'SELECT 1'; psql -v VERBOSITY=terse -c 'SELECT carrier FROM circuits'"""}


class WorkerThreadBlockedOnRow(NetworkScenario):
    """claimer holds the row that main's worker thread updates, so main's wait on its result queue times out."""
    kinds, error = "lock_wait timeout", "queue.Empty"
    postgres = "CREATE TABLE optics(id int PRIMARY KEY, power int); INSERT INTO optics VALUES (1, 0), (2, 0)"

    def run_claimer(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "SELECT id FROM optics ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED")
            wait_slot(14)

    def store_power(self, optic_id: int, results: Any) -> None:
        results.put(run_sql(connect_postgres(), "UPDATE optics SET power = -3 WHERE id = %s", optic_id))

    def run_main(self) -> None:
        results: Any = queue.Queue()
        wait_slot(4)
        for optic_id in (1, 2):
            threading.Thread(target=self.store_power, args=(optic_id, results), daemon=True).start()
        for _ in range(2):
            results.get(timeout=1.2)


class RowLockChainThroughRedis(NetworkScenario):
    """billing holds the Redis lock while it waits for the row that editor locked, so main cannot get the lock."""
    kinds, error = "lock_wait timeout", "service order expired"
    postgres = "CREATE TABLE services(id int PRIMARY KEY, rate int); INSERT INTO services VALUES (4, 100)"
    shell = {"editor": """wait_slot 0; { echo 'BEGIN; UPDATE services SET rate = 200 WHERE id = 4;'; wait_slot 14
echo 'COMMIT;'; } | psql"""}

    def run_billing(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        with connect_redis().lock("customer:17"):
            run_sql(database, "UPDATE services SET rate = rate + 10 WHERE id = 4")

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(connect_redis().lock("customer:17").acquire(blocking_timeout=1), "service order expired")


class RackMoveWaitsForImport(NetworkScenario):
    """importer keeps its transaction open during an upload, so main's ORM update of the same row times out."""
    kinds, error = "lock_wait timeout", "rack move aborted"
    postgres = "CREATE TABLE devices(id int PRIMARY KEY, rack text, serial text); INSERT INTO devices VALUES (1), (2)"
    delays = {"PUT /exports": [3]}

    def run_importer(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            for device_id in (1, 2):
                run_sql(database, "UPDATE devices SET serial = %s WHERE id = %s", f"FX{device_id}", device_id)
            call_api("PUT", "/exports/serials", {"count": 2})

    def run_main(self) -> None:
        model = define_django_model("devices", ["rack"], "-c statement_timeout=1000")
        record = model.objects.get(id=2)
        wait_slot(5)
        record.rack = "B7"
        try:
            record.save()
        except Exception:
            sys.exit("rack move aborted")


class ApprovalResetWhilePolling(NetworkScenario):
    """resync writes back the status that it read before approver's update, so main never sees the approval."""
    kinds, error, control_slots = "lost_update overwritten_write", "change window closed", {"approver": 0}
    postgres = "CREATE TABLE tickets(id int PRIMARY KEY, status text); INSERT INTO tickets VALUES (8, 'open')"
    shell = {"approver": "wait_slot 2; query_postgres \"UPDATE tickets SET status = 'approved' WHERE id = 8\"",
             "resync": """status=$(query_postgres 'SELECT status FROM tickets WHERE id = 8'); wait_slot 5
query_postgres "UPDATE tickets SET status = '$status' WHERE id = 8" """}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(8)
        poll_until(lambda: run_sql(database, "SELECT status FROM tickets WHERE id = 8") == [("approved",)], 1,
                   "change window closed")


class NotificationBeforeListen(NetworkScenario):
    """builder sends NOTIFY between main's check of the table and its LISTEN, so main waits for it in vain."""
    kinds, error, control_slots = "early_read timeout missed_message", "build never finished", {"builder": 6}
    postgres = "CREATE TABLE builds(id int)"
    shell = {"builder": "wait_slot 3; query_postgres 'INSERT INTO builds VALUES (5); NOTIFY builds'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        if not run_sql(database, "SELECT id FROM builds"):
            wait_slot(6)
            run_sql(database, "LISTEN builds")
            poll_until(lambda: database.poll() or database.notifies, 2, "build never finished")


class ReadyEventBeforeSubscribe(NetworkScenario):
    """bootstrap publishes the ready event before main subscribes, so main receives no message."""
    kinds, error = "timeout early_read missed_message", "switch never reported in"
    control_slots = {"bootstrap": 6}
    shell = {"bootstrap": "wait_slot 2; call_redis publish ztp:ready leaf7"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
        apply_commands("reboot leaf7")
        wait_slot(5)
        subscription.subscribe("ztp:ready")
        poll_until(subscription.get_message, 2, "switch never reported in")


class BarrierCounterLosesWorker(NetworkScenario):
    """east and west increment the barrier counter with GET and SET, one increment is lost, and main waits for 2."""
    kinds, error, control_slots = "lost_update", "rollout stalled", {"east": -1, "west": 5}
    redis_values = {"wave:finished": "0"}
    shell = {name: f"""wait_slot 1; count=$(call_redis get wave:finished); open_device; run_cli upgrade {name}
wait_slot {slot}; call_redis set wave:finished $((count + 1))""" for name, slot in (("east", 4), ("west", 5))}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(7)
        poll_until(lambda: client.get("wave:finished") == "2", 2, "rollout stalled")


class WritePauseDuringFailover(NetworkScenario):
    """failover pauses all writes with CLIENT PAUSE, so main's pipeline exceeds its socket timeout."""
    kinds, error = "timeout lock_wait", "Timeout reading"
    shell = {"failover": "wait_slot 2; call_redis client pause 2800 WRITE"}

    def run_main(self) -> None:
        client = connect_redis(1)
        wait_slot(5)
        client.hgetall("routes:pe3")
        client.pipeline().hset("routes:pe3", "10.1.0.0/16", "ge1").incr("routes:version").execute()


class SharedReplyListConsumed(NetworkScenario):
    """probe pops the reply to main's request from the shared reply list, so main's BLPOP times out."""
    kinds, error, control_slots = "timeout observed_write write_conflict", "agent did not answer", {"agent": 0}
    shell = {"agent": """wait_slot 0; request=$(call_redis blpop rpc:requests 5 | tail -1); wait_slot 5
call_redis rpush rpc:replies "$request:ok" """, "probe": "wait_slot 0; call_redis blpop rpc:replies 4"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(3)
        client.rpush("rpc:requests", "clear-arp-71")
        require_condition(client.blpop("rpc:replies", 2), "agent did not answer")


class ArpImportHoldsSqliteWriter(NetworkScenario):
    """importer keeps a SQLite write transaction open while it waits for the device, beyond main's busy timeout."""
    kinds, error, delays = "lock_wait timeout", "database is locked", {"dump": [3]}
    setup = "sqlite3 state.db 'PRAGMA journal_mode = WAL; CREATE TABLE arp(ip); CREATE TABLE notes(body)'"

    def run_importer(self) -> None:
        database = connect_sqlite()
        wait_slot(1)
        database.execute("BEGIN IMMEDIATE")
        database.execute("INSERT INTO arp VALUES (?)", (apply_commands("dump arp"),))
        database.execute("COMMIT")

    def run_main(self) -> None:
        import peewee
        database = peewee.SqliteDatabase("state.db", timeout=1)
        wait_slot(4)
        peewee.Table("notes", ("body",)).bind(database).insert(body="replaced optic").execute()
