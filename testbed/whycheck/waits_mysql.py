"""Waits for locks, capacity and other waiters, with MySQL."""
import concurrent.futures

import pymysql  # type: ignore[import]

from fixtures import hold_transaction, poll_services
from scenario import Scenario, call_api, connect_mysql, require_condition, run_sql, wait_slot


class DeleteBehindSharedRowLock(Scenario):
    """verifier's SELECT LOCK IN SHARE MODE blocks main's DELETE. counter holds another row."""
    kinds, error = "lock_wait", "not retired"
    mysql = "CREATE TABLE certs(id int PRIMARY KEY, n int); INSERT INTO certs VALUES (1, 0), (2, 0)"

    def run_verifier(self) -> None:
        hold_transaction(connect_mysql(False), "SELECT n FROM certs WHERE id = 1 LOCK IN SHARE MODE", 0, 11)

    def run_counter(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE certs SET n = 1 WHERE id = 2", 1, 11)

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(3)
        try:
            run_sql(database, "DELETE FROM certs WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("not retired")


class MySQLSelectQueuedBehindAlter(Scenario):
    """main's SELECT queues behind upgrade's ALTER, which waits for the open transaction of shell."""
    kinds, error, mysql = "lock_wait", "map is empty", "CREATE TABLE nodes(id int PRIMARY KEY)"
    shell = {"upgrade": 'wait_slot 1; mariadb "$PGDATABASE" -e "ALTER TABLE nodes ADD x int"'}

    def run_shell(self) -> None:
        hold_transaction(connect_mysql(False), "SELECT * FROM nodes", 0, 10)

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.8)
        wait_slot(4)
        try:
            run_sql(database, "SELECT id FROM nodes")
        except pymysql.Error:
            raise SystemExit("map is empty")


class GlobalReadLockOfBackup(Scenario):
    """backup's FLUSH TABLES WITH READ LOCK blocks main's INSERT."""
    kinds, error, mysql = "lock_wait", "sample lost", "CREATE TABLE samples(v int)"

    def run_backup(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "FLUSH TABLES samples WITH READ LOCK")
        wait_slot(8)
        run_sql(database, "UNLOCK TABLES")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.7)
        wait_slot(2)
        try:
            run_sql(database, "INSERT INTO samples VALUES (4)")
        except pymysql.Error:
            raise SystemExit("sample lost")


class FutureWaitsForLockedRow(Scenario):
    """main's future times out because its worker thread waits for editor's row lock."""
    kinds, error = "lock_wait", "batch incomplete"
    mysql = "CREATE TABLE ports(id int PRIMARY KEY, up int); INSERT INTO ports VALUES (1, 0), (2, 0)"

    def run_editor(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE ports SET up = 2 WHERE id = 2", 0, 10)

    def run_main(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(2)
        wait_slot(2)
        futures = [executor.submit(run_sql, connect_mysql(), f"UPDATE ports SET up = 1 WHERE id = {n}") for n in (1, 2)]
        require_condition(not concurrent.futures.wait(futures, 0.8).not_done, "batch incomplete")


class MySQLChildInsertBehindParentUpdate(Scenario):
    """mover's open UPDATE of site 3 blocks the foreign key check of main's INSERT."""
    kinds, error = "lock_wait", "rack not added"
    mysql = ("CREATE TABLE sites(id int PRIMARY KEY, name text); INSERT INTO sites VALUES (3, 'a');"
             "CREATE TABLE racks(site int, name text, FOREIGN KEY (site) REFERENCES sites(id))")
    shell = {"main": """wait_slot 2; timeout 1 mariadb "$PGDATABASE" -e "INSERT INTO racks VALUES (3, 'r1')" """
                     "|| exit_with_error 'rack not added'"}

    def run_mover(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE sites SET name = 'b' WHERE id = 3", 0, 10)


class MySQLReadBehindWriteLock(Scenario):
    """restore has LOCK TABLES WRITE while it waits for a slow download, so main's SELECT times out."""
    kinds, error, mysql = "lock_wait", "no users", "CREATE TABLE radcheck(name text)"
    documents, delays = {"/dump": 1}, {"GET /dump": [2.3]}

    def run_restore(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "LOCK TABLES radcheck WRITE")
        call_api("GET", "/dump")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.7)
        wait_slot(2)
        try:
            run_sql(database, "SELECT name FROM radcheck")
        except pymysql.Error:
            raise SystemExit("no users")


class ReleasedLockIsNoCause(Scenario):
    """early released the row before main's statement, which is slow by itself."""
    kinds, error, has_race = "timeout", "rollup failed", False
    mysql = "CREATE TABLE rollups(id int PRIMARY KEY, n int); INSERT INTO rollups VALUES (1, 0)"

    def run_early(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE rollups SET n = 1 WHERE id = 1", 0, 1)
        wait_slot(8)

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.7)
        wait_slot(3)
        try:
            run_sql(database, "UPDATE rollups SET n = SLEEP(2) WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("rollup failed")


class TriggerUpdatesLockedCounter(Scenario):
    """The trigger of main's INSERT updates the row of `totals` that reporter has locked."""
    kinds, error = "lock_wait", "event dropped"
    mysql = ("CREATE TABLE events(kind char(9)); CREATE TABLE totals(id int PRIMARY KEY, n "
             "int); INSERT INTO totals VALUES (1, 0);"
             "CREATE TRIGGER count_event AFTER INSERT ON events FOR EACH ROW UPDATE totals SET n = n + 1")

    def run_reporter(self) -> None:
        hold_transaction(connect_mysql(False), "SELECT n FROM totals WHERE id = 1 FOR UPDATE", 0, 11)

    def run_main(self) -> None:
        database = connect_mysql()
        run_sql(database, "SET innodb_lock_wait_timeout = 1")
        wait_slot(2)
        try:
            run_sql(database, "INSERT INTO events VALUES ('flap')")
        except pymysql.Error:
            raise SystemExit("event dropped")


class TruncateBehindUncommittedInsert(Scenario):
    """sampler's open INSERT blocks main's TRUNCATE."""
    kinds, error, run_poller, mysql = "lock_wait", "purge failed", poll_services, "CREATE TABLE samples(v int)"

    def run_sampler(self) -> None:
        hold_transaction(connect_mysql(False), "INSERT INTO samples VALUES (1)", 0, 11)

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.9)
        wait_slot(3)
        try:
            run_sql(database, "TRUNCATE samples")
        except pymysql.Error:
            raise SystemExit("purge failed")


class LongUpdateHoldsRows(Scenario):
    """backfill's single slow UPDATE holds the row that main needs. There is no explicit transaction."""
    kinds, error = "lock_wait", "edit lost"
    mysql = "CREATE TABLE circuits(id int PRIMARY KEY, n int); INSERT INTO circuits VALUES (1, 0), (2, 0)"

    def run_backfill(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "UPDATE circuits SET n = SLEEP(1.3)")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.8)
        wait_slot(2)
        try:
            run_sql(database, "UPDATE circuits SET n = 7 WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("edit lost")
