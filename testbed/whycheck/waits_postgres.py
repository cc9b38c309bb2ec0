"""Waits for locks, capacity and other waiters, with PostgreSQL."""
import asyncio
import fcntl
import os
import socket
import threading

import psycopg2

from fixtures import hold_transaction, poll_services
from scenario import Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class ThirdInLineForOneRow(Scenario):
    """owner holds the row. second waits for it too, ahead of main."""
    kinds, error = "lock_wait", "counter stuck"
    postgres = "CREATE TABLE counters(name text PRIMARY KEY, n int); INSERT INTO counters VALUES ('asn', 0)"
    shell = {"second": """wait_slot 1; psql -c "UPDATE counters SET n = n + 1 WHERE name = 'asn'" """,
             "main": """wait_slot 4; PGOPTIONS='-c lock_timeout=700' psql -c "UPDATE counters """
                     """SET n = n + 2 WHERE name = 'asn'" """
                     "|| exit_with_error 'counter stuck'"}

    def run_owner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE counters SET n = 5 WHERE name = 'asn'", 0, 10)


class TransactionAdvisoryLockInThread(Scenario):
    """A thread of scheduler holds pg_advisory_xact_lock(7) while it waits for the API."""
    kinds, error, postgres = "lock_wait", "slot is taken", "SELECT 1"
    documents, delays = {"/plan": 1}, {"GET /plan": [2.3]}

    def plan_window(self) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "SELECT pg_advisory_xact_lock(7)")
            call_api("GET", "/plan")

    def run_scheduler(self) -> None:
        wait_slot(0)
        threading.Thread(target=self.plan_window).start()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 700")
        wait_slot(3)
        try:
            run_sql(database, "SELECT pg_advisory_xact_lock(7)")
        except psycopg2.Error:
            raise SystemExit("slot is taken")


class PostgresConnectToSilentPort(Scenario):
    """The pooler accepts and never answers, so psql's connect_timeout expires."""
    kinds, error, has_race = "timeout", "no database", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; PGCONNECT_TIMEOUT=2 psql -p "$SERVER_PORT" -c "SELECT 1" || '
                     'exit_with_error "no database"'}


class RowNeverApproved(Scenario):
    """approver's UPDATE stays uncommitted while main polls the row."""
    kinds, error = "early_read", "not approved in time"
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text); INSERT INTO changes VALUES (8, 'new')"

    def run_approver(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE changes SET state = 'ok' WHERE id = 8", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        for slot in range(2, 7):
            wait_slot(slot)
            if run_sql(database, "SELECT state FROM changes WHERE id = 8")[0][0] == "ok":
                return
        raise SystemExit("not approved in time")


class SessionKilledByReaper(Scenario):
    """reaper terminates the backend of main's long query."""
    kinds, error, postgres = "error timeout", "report aborted", "SELECT 1"
    shell = {"reaper": """wait_slot 3; psql -c "SELECT pg_terminate_backend(pid) FROM """
                       """pg_stat_activity WHERE datname = """
                       """current_database() AND pid <> pg_backend_pid()" """}

    def run_main(self) -> None:
        wait_slot(0)
        try:
            run_sql(connect_postgres(), "SELECT pg_sleep(3)")
        except psycopg2.Error:
            raise SystemExit("report aborted")


class ParentDeleteWaitsForChildInsert(Scenario):
    """patcher's uncommitted cable refers to rack 9, so main's DELETE of the rack waits. labeler is a bystander."""
    kinds, error = "lock_wait", "decommission failed"
    postgres = ("CREATE TABLE racks(id int PRIMARY KEY); INSERT INTO racks VALUES (9), (10);"
                "CREATE TABLE cables(rack_id int REFERENCES racks, label text); CREATE TABLE tags(name text)")

    def run_patcher(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO cables(rack_id, label) VALUES (9, 'c1')", 0, 10)

    def run_labeler(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO tags VALUES ('blue')", 1, 11)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 800")
        wait_slot(3)
        try:
            run_sql(database, "DELETE FROM racks WHERE id = 9")
        except psycopg2.Error:
            raise SystemExit("decommission failed")


class RowHolderWaitsForFileLock(Scenario):
    """main waits for sync's row lock, sync for the flock of archive, and archive for a slow GET /dump."""
    kinds, error = "lock_wait", "state not saved"
    postgres = "CREATE TABLE sites(id int PRIMARY KEY, state text); INSERT INTO sites VALUES (1, 'a')"
    documents, delays = {"/dump": []}, {"GET /dump": [3]}
    shell = {"archive": 'wait_slot 0; flock store.lock curl -s "$API/dump"'}

    def run_sync(self) -> None:
        database = connect_postgres(False)
        wait_slot(2)
        run_sql(database, "UPDATE sites SET state = 'b' WHERE id = 1")
        with open("store.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 800")
        wait_slot(4)
        try:
            run_sql(database, "UPDATE sites SET state = 'c' WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("state not saved")


class LeaseExpiresDuringRowWait(Scenario):
    """main's Redis lease expires while it waits for auditor's row lock, so its release fails."""
    kinds, error = "lock_wait", "no longer owned"
    postgres = "CREATE TABLE zones(id int PRIMARY KEY, serial int); INSERT INTO zones VALUES (1, 0)"

    def run_auditor(self) -> None:
        hold_transaction(connect_postgres(False), "SELECT * FROM zones FOR SHARE", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(2)
        with connect_redis().lock("zone:1", timeout=1):
            run_sql(database, "UPDATE zones SET serial = 1 WHERE id = 1")


class UpsertWaitsForUncommittedInsert(Scenario):
    """importer's uncommitted row has the key of main's INSERT ON CONFLICT. tagger inserts another key."""
    kinds, error, postgres = "lock_wait", "sync failed", "CREATE TABLE leases(ip text PRIMARY KEY, mac text)"

    def run_importer(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO leases VALUES ('10.0.0.4', 'aa')", 0, 9)

    def run_tagger(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO leases VALUES ('10.0.0.5', 'bb')", 1, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        run_sql(database, "SET statement_timeout = 700")
        try:
            run_sql(database, "INSERT INTO leases VALUES ('10.0.0.4', 'cc') ON CONFLICT (ip) DO UPDATE SET mac = 'cc'")
        except psycopg2.Error:
            raise SystemExit("sync failed")


class VacuumFullBehindCursor(Scenario):
    """exporter's open cursor holds the table, so main's VACUUM FULL times out."""
    kinds, error, postgres = "lock_wait", "not compacted", "CREATE TABLE syslog AS SELECT generate_series(1, 9) AS n"
    shell = {"main": "wait_slot 3; timeout 1 psql -c 'VACUUM FULL syslog' || exit_with_error 'not compacted'"}

    def run_exporter(self) -> None:
        cursor = connect_postgres(False).cursor("export")
        cursor.execute("SELECT n FROM syslog")
        cursor.fetchone()
        wait_slot(10)


class RowMatchedByOtherColumn(Scenario):
    """renamer locks host web1 by name, and main waits for it by id. other has a different table open."""
    kinds, error = "lock_wait", "not drained"
    postgres = ("CREATE TABLE hosts(id int PRIMARY KEY, name text, state text); CREATE TABLE audit(line text);"
                "INSERT INTO hosts VALUES (1, 'web1', 'up'), (2, 'web2', 'up')")
    shell = {"main": """wait_slot 3; timeout 1 psql -c "UPDATE hosts SET state = 'drained' WHERE id = 1" """
                     "|| exit_with_error 'not drained'"}

    def run_renamer(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE hosts SET state = 'x' WHERE name = 'web1'", 0, 10)

    def run_other(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO audit VALUES ('1')", 1, 12)


class ViewOverLockedTable(Scenario):
    """loader has LOCK TABLE on `routes`, and main's SELECT from a view over it times out."""
    kinds, error = "lock_wait", "lookup failed"
    postgres = "CREATE TABLE routes(p text); CREATE VIEW active AS SELECT * FROM routes"

    def run_loader(self) -> None:
        hold_transaction(connect_postgres(False), "LOCK TABLE routes", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 600")
        wait_slot(2)
        try:
            run_sql(database, "SELECT * FROM active")
        except psycopg2.Error:
            raise SystemExit("lookup failed")


class DropDatabaseWithOpenSession(Scenario):
    """viewer's idle session in the database makes main's DROP DATABASE wait until its timeout."""
    kinds, error, postgres = "lock_wait", "teardown failed", "SELECT 1"
    shell = {"main": """wait_slot 2; PGOPTIONS='-c statement_timeout=800' psql -d postgres -c """
                     """"DROP DATABASE $PGDATABASE" """
                     "|| exit_with_error 'teardown failed'"}

    def run_viewer(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT 1")
        wait_slot(9)


class SecondConnectionOfSameScript(Scenario):
    """main's second connection waits for the row that its first has updated and not committed."""
    kinds, error, has_race = "deadlock lock_wait", "audit failed", False
    postgres = "CREATE TABLE vlans(id int PRIMARY KEY, name text); INSERT INTO vlans VALUES (5, 'a')"

    def run_main(self) -> None:
        first, second = connect_postgres(False), connect_postgres()
        run_sql(second, "SET lock_timeout = 700")
        run_sql(first, "UPDATE vlans SET name = 'b' WHERE id = 5")
        try:
            run_sql(second, "UPDATE vlans SET name = 'c' WHERE id = 5")
        except psycopg2.Error:
            raise SystemExit("audit failed")


class SubscriberWaitsForSlowPublisher(Scenario):
    """checker publishes only after its slow query, and main's get_message has expired by then."""
    kinds, error, postgres = "early_read timeout", "no verdict", "SELECT 1"

    def run_checker(self) -> None:
        wait_slot(0)
        run_sql(connect_postgres(), "SELECT pg_sleep(2.2)")
        connect_redis().publish("verdicts", "ok")

    def run_main(self) -> None:
        subscription = connect_redis().pubsub()
        subscription.subscribe("verdicts")
        subscription.get_message(timeout=1)
        wait_slot(1)
        require_condition(subscription.get_message(timeout=1), "no verdict")


class SlowUpdateBesideOpenReader(Scenario):
    """main's UPDATE is slow by itself. reader's open transaction only read the table."""
    kinds, error, has_race = "timeout", "too slow", False
    postgres = "CREATE TABLE links(id int PRIMARY KEY, cost int); INSERT INTO links VALUES (1, 1)"

    def run_reader(self) -> None:
        hold_transaction(connect_postgres(False), "SELECT * FROM links WHERE id = 1", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 700")
        wait_slot(2)
        try:
            run_sql(database, "UPDATE links SET cost = (SELECT 2 FROM pg_sleep(3)) WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("too slow")


class IdleTransactionKilledDuringFlock(Scenario):
    """main waits for packer's flock inside a transaction, and the server ends that idle session."""
    kinds, error, postgres = "lock_wait", "import aborted", "CREATE TABLE imports(name text)"
    shell = {"packer": "wait_slot 0; flock spool.lock sleep 2"}

    def run_main(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SET idle_in_transaction_session_timeout = 700")
        database.commit()
        wait_slot(2)
        run_sql(database, "INSERT INTO imports VALUES ('a')")
        with open("spool.lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            database.commit()
        except psycopg2.Error:
            raise SystemExit("import aborted")


class ServerStartsAfterItsMigration(Scenario):
    """api listens only after it has waited for dba's table lock, and main's connection attempts end before that."""
    kinds, error, postgres = "early_read", "api never came up", "CREATE TABLE schema_version(v int)"
    shell = {"main": 'for slot in 2 3 4 5; do wait_slot $slot; nc -z 127.0.0.1 "$SERVER_PORT" && exit; done\n'
                     "exit_with_error 'api never came up'"}

    def run_dba(self) -> None:
        hold_transaction(connect_postgres(False), "LOCK TABLE schema_version", 0, 8)

    def run_api(self) -> None:
        wait_slot(1)
        run_sql(connect_postgres(), "SELECT v FROM schema_version")
        socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))).close()


class InListUpdateMeetsOneLockedRow(Scenario):
    """repair holds row 3, which is in the list of main's UPDATE."""
    kinds, error, run_poller = "lock_wait", "bulk edit failed", poll_services
    postgres = "CREATE TABLE aps(id int PRIMARY KEY, ch int); INSERT INTO aps SELECT generate_series(1, 9), 1"

    def run_repair(self) -> None:
        hold_transaction(connect_postgres(False), "DELETE FROM aps WHERE id = 3", 0, 10)

    def run_tuner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE aps SET ch = 6 WHERE id = 8", 1, 10)

    shell = {"main": "wait_slot 3; timeout 1 psql -c 'UPDATE aps SET ch = 11 WHERE id IN (2, 3, 4)' ||\n"
                     "exit_with_error 'bulk edit failed'"}


class ServerDetectsDeadlock(Scenario):
    """main and swap update two rows in opposite orders, and PostgreSQL aborts main."""
    kinds, error, run_poller = "deadlock", "move failed", poll_services
    postgres = "CREATE TABLE vips(id int PRIMARY KEY, lb int); INSERT INTO vips VALUES (1, 0), (2, 0)"

    def move_pair(self, first: int, second: int, slot: int) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "UPDATE vips SET lb = 1 WHERE id = %s", first)
            wait_slot(slot)
            run_sql(database, "UPDATE vips SET lb = 2 WHERE id = %s", second)

    def run_swap(self) -> None:
        self.move_pair(2, 1, 3)

    def run_main(self) -> None:
        try:
            self.move_pair(1, 2, 1)
        except psycopg2.Error:
            raise SystemExit("move failed")


class AsyncpgBehindAddConstraint(Scenario):
    """hardener's open ALTER TABLE blocks main's asyncpg SELECT."""
    kinds, error, run_poller, postgres = "lock_wait", "TimeoutError", poll_services, "CREATE TABLE acls(n int)"

    def run_hardener(self) -> None:
        hold_transaction(connect_postgres(False), "ALTER TABLE acls ADD CHECK (n > 0)", 0, 11)

    async def read_table(self) -> None:
        import asyncpg  # type: ignore[import]
        database = await asyncpg.connect()
        wait_slot(3)
        await asyncio.wait_for(database.fetch("SELECT n FROM acls WHERE n > $1", 1), 0.8)

    def run_main(self) -> None:
        asyncio.run(self.read_table())


class SlowReportBesideWriters(Scenario):
    """main's SELECT is slow by itself. writer's open UPDATE of the same table does not block a reader."""
    kinds, error, has_race, run_poller = "timeout", "report failed", False, poll_services
    postgres = "CREATE TABLE flows(id int PRIMARY KEY, n int); INSERT INTO flows VALUES (1, 1)"
    shell = {"main": "wait_slot 3; PGOPTIONS='-c statement_timeout=800' psql -c 'SELECT n, pg_sleep(3) FROM flows' ||\n"
                     "exit_with_error 'report failed'"}

    def run_writer(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE flows SET n = 2", 0, 10)


class NotifyNeverSent(Scenario):
    """Nobody notifies the channel that main listens on."""
    kinds, error, has_race, run_poller, postgres = "timeout", "no change seen", False, poll_services, "SELECT 1"

    def run_main(self) -> None:
        import select
        database = connect_postgres()
        run_sql(database, "LISTEN config_changed")
        require_condition(select.select([database], [], [], 1)[0], "no change seen")


class ThreeTransactionsInACycle(Scenario):
    """main, second and third each hold one row and wait for the next. main's lock_timeout expires first."""
    kinds, error = "deadlock", "rebalance failed"
    postgres = "CREATE TABLE trunks(id int PRIMARY KEY, load int); INSERT INTO trunks VALUES (0, 0), (1, 0), (2, 0)"

    def update_pair(self, row: int, slot: int, timeout: int = 0) -> None:
        database = connect_postgres(False)
        run_sql(database, f"SET deadlock_timeout = 9000; SET lock_timeout = {timeout}")
        run_sql(database, f"UPDATE trunks SET load = 1 WHERE id = {row}")
        wait_slot(slot)
        run_sql(database, f"UPDATE trunks SET load = 2 WHERE id = {(row + 1) % 3}")

    def run_second(self) -> None:
        self.update_pair(1, 1)

    def run_third(self) -> None:
        self.update_pair(2, 2)

    def run_main(self) -> None:
        try:
            self.update_pair(0, 3, 700)
        except psycopg2.Error:
            raise SystemExit("rebalance failed")


class SlowSelectBlocksAlter(Scenario):
    """report's running SELECT holds the table, so main's ALTER exceeds lock_timeout."""
    kinds, error = "lock_wait", "migration failed"
    postgres = "CREATE TABLE peers(asn int); INSERT INTO peers VALUES (1)"
    shell = {"report": "wait_slot 0; psql -c 'SELECT pg_sleep(2.5) FROM peers'",
             "main": "wait_slot 3; psql -v ON_ERROR_STOP=1 -c 'SET lock_timeout = 600' -c "
                     "'ALTER TABLE peers ADD note text' "
                     "2>/dev/null || exit_with_error 'migration failed'"}


class NowaitFindsRowLocked(Scenario):
    """assigner holds the row, so main's three SELECT FOR UPDATE NOWAIT fail."""
    kinds, error = "lock_wait", "no address"
    postgres = "CREATE TABLE subnets(cidr text PRIMARY KEY, next int); INSERT INTO subnets VALUES ('a', 1), ('b', 1)"

    def run_assigner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE subnets SET next = 2 WHERE cidr = 'a'", 0, 9)

    def run_neighbor(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE subnets SET next = 2 WHERE cidr = 'b'", 1, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        for slot in (2, 3, 4):
            wait_slot(slot)
            try:
                run_sql(database, "SELECT next FROM subnets WHERE cidr = 'a' FOR UPDATE NOWAIT")
                return
            except psycopg2.Error:
                continue
        raise SystemExit("no address")


class TryAdvisoryLockPolled(Scenario):
    """leader keeps its session's advisory lock, so main's pg_try_advisory_lock stays false."""
    kinds, error, postgres = "lock_wait", "not elected", "SELECT 1"

    def run_leader(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT pg_advisory_lock(hashtext('sync'))")
        wait_slot(9)

    shell = {"main": """for slot in 1 3 5; do wait_slot $slot
[[ $(psql -Atc "SELECT pg_try_advisory_lock(hashtext('sync'))") == t ]] && exit; done; exit_with_error 'not elected'"""}


class PipelineStalledBySlowConsumer(Scenario):
    """timeout(1) ends main's pipeline, whose last stage waits for loader's table lock."""
    kinds, error, postgres = "lock_wait", "import timed out", "CREATE TABLE macs(n int)"
    shell = {"main": """wait_slot 2; timeout 1 bash -c 'seq 90000 | psql -c "COPY macs FROM STDIN"' """
                     "|| exit_with_error 'import timed out'"}

    def run_loader(self) -> None:
        hold_transaction(connect_postgres(False), "TRUNCATE macs", 0, 10)


class BlockingCallStallsEventLoop(Scenario):
    """A blocking wait for editor's row lock stalls main's event loop, so its asyncio deadline passes."""
    kinds, error = "lock_wait", "TimeoutError"
    postgres = "CREATE TABLE seen(id int PRIMARY KEY, n int); INSERT INTO seen VALUES (1, 0)"

    def run_editor(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE seen SET n = 5 WHERE id = 1", 0, 8)

    async def store_sample(self) -> None:
        run_sql(connect_postgres(), "UPDATE seen SET n = 1 WHERE id = 1")
        await asyncio.sleep(0.1)

    def run_main(self) -> None:
        wait_slot(2)
        asyncio.run(asyncio.wait_for(self.store_sample(), 0.8))
