"""Waits for a lock or a resource: MariaDB, on tables and schemas."""
import contextlib
import pathlib

import pymysql  # type: ignore[import]

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, call_api, connect_mysql, require_condition, run_sql, wait_slot
from shared_steps import SWITCHES, WAIT, hold_transaction, poll_services


class NightlyTableCopyBlocksWriter(NetworkScenario):
    """An unrecorded backup holds LOCK TABLES READ, so main's UPDATE exceeds the read timeout of PyMySQL."""
    kinds, error, mysql, unrecorded = WAIT, "Lost connection", SWITCHES, ("backup",)
    shell = {"backup": "wait_slot 1; query_mysql 'LOCK TABLES switches READ; SELECT * FROM switches; DO SLEEP(3)'"}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        run_sql(database, "UPDATE switches SET firmware = %s WHERE id = 1", apply_commands("get version"))


class MariaAlterBehindReport(FleetScenario):
    """report's idle transaction blocks upgrade's ALTER TABLE, and main's SELECT queues behind that ALTER."""
    kinds, error = "lock_wait", "no credentials profile"
    mysql = "CREATE TABLE nodes(id int PRIMARY KEY, profile text); INSERT INTO nodes VALUES (1, 'core')"
    shell = {"upgrade": "wait_slot 2; query_mysql 'ALTER TABLE nodes ADD COLUMN rack int'"}

    def run_report(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        pathlib.Path("nodes.txt").write_text(str(run_sql(database, "SELECT * FROM nodes")))
        wait_slot(14)
        database.close()

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET lock_wait_timeout = 1")
        profile = None
        wait_slot(5)
        with contextlib.suppress(pymysql.Error):
            profile = run_sql(database, "SELECT profile FROM nodes WHERE id = 1")[0][0]
        Device().send_command("show system uptime")
        require_condition(profile, "no credentials profile")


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


class IdleReaderBlocksSchemaChange(NetworkScenario):
    """dashboard ran a SELECT with autocommit off and stays idle, so main's ALTER TABLE cannot lock the metadata."""
    kinds, error = "lock_wait timeout", "schema upgrade failed"
    mysql = "CREATE TABLE sensors(id int); CREATE TABLE versions(number int)"
    shell = {"main": """wait_slot 4; query_mysql 'INSERT INTO versions VALUES (44)'
query_mysql 'SET lock_wait_timeout = 1; ALTER TABLE sensors ADD unit text' 2>>upgrade.log ||
exit_with_error 'schema upgrade failed'"""}

    def run_dashboard(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        call_api("PUT", "/widgets/sensors", run_sql(database, "SELECT count(*) FROM sensors"))
        wait_slot(14)


class DumpLocksRadiusTable(NetworkScenario):
    """dump holds LOCK TABLES READ while it uploads, so main's INSERT exceeds the client's read timeout."""
    kinds, error = "lock_wait timeout", "Lost connection"
    mysql = "CREATE TABLE nas(name text)"
    shell = {"dump": """wait_slot 1; { echo 'LOCK TABLES nas READ; SELECT * FROM nas;'; wait_slot 13
echo 'UNLOCK TABLES;'; } | mariadb "$PGDATABASE" >nas.tsv"""}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        apply_commands("set radius server 10.0.0.9")
        run_sql(database, "INSERT INTO nas VALUES ('sw9')")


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
