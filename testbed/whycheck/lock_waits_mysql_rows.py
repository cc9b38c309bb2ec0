"""Waits for a lock or a resource: MariaDB, on rows."""
import os
import sys

import pymysql  # type: ignore[import]

from fleet import FleetScenario, open_orm_session
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, call_api, connect_mysql, require_condition, run_sql, wait_slot
from shared_steps import SoloScenario, hold_transaction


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


class MariaInsertSelect(FleetScenario):
    """archiver's uncommitted INSERT ... SELECT holds shared locks on the rows of `ports`, so main's UPDATE waits."""
    kinds, error = "lock_wait", "Lock wait timeout"
    mysql = ("CREATE TABLE ports(id int PRIMARY KEY, vlan int); INSERT INTO ports VALUES (1, 10), (2, 10), (3, 20);"
             "CREATE TABLE port_history(id int, vlan int)")
    delays = {"PUT /archive": [3]}

    def run_archiver(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        run_sql(database, "INSERT INTO port_history SELECT id, vlan FROM ports")
        call_api("PUT", "/archive/ports", run_sql(database, "SELECT * FROM port_history"))
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(3)
        Device().send_command("set vlan ge2 30")
        run_sql(database, "UPDATE ports SET vlan = %s WHERE id = %s", 30, 2)


class MariaGapLock(FleetScenario):
    """planner's SELECT FOR UPDATE of an empty range of VLAN ids holds a gap lock, so main's INSERT into it waits."""
    kinds, error = "lock_wait", "service was not provisioned"
    mysql = "CREATE TABLE vlans(vid int PRIMARY KEY, name char(9)); INSERT INTO vlans VALUES (100, 'a'), (200, 'b')"

    def run_planner(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "SELECT vid FROM vlans WHERE vid BETWEEN 110 AND 119 FOR UPDATE")
        wait_slot(13)
        run_sql(database, "INSERT INTO vlans VALUES (110, 'lab')")
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        try:
            for vid in (250, 150):
                run_sql(database, "INSERT INTO vlans VALUES (%s, 'customer')", vid)
        except pymysql.Error as error:
            raise SystemExit(f"service was not provisioned ({error.args[0]})")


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


class RangeLockBlocksVlanInsert(NetworkScenario):
    """planner's locking read of an empty VLAN range takes a gap lock, so main's INSERT into the range times out."""
    kinds, error = "lock_wait timeout", "reservation failed with code 1205"
    mysql = "CREATE TABLE vlans(id int PRIMARY KEY); INSERT INTO vlans VALUES (100), (300)"

    def run_planner(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "SELECT id FROM vlans WHERE id BETWEEN 200 AND 220 FOR UPDATE")
        wait_slot(13)
        database.rollback()

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(4)
        try:
            for vlan_id in (400, 210):
                run_sql(database, "INSERT INTO vlans VALUES (%s)", vlan_id)
        except pymysql.OperationalError as error:
            sys.exit(f"reservation failed with code {error.args[0]}")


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
