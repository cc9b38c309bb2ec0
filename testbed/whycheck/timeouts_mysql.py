"""Timeouts in which another client takes part, with MySQL."""
import contextlib
import os
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

import pymysql  # type: ignore[import]

from fixtures import SWITCHES, WAIT
from fleet import FleetScenario, open_orm_session, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_mysql, require_condition, run_sql, wait_slot


class UnindexedSiteUpdateLocksAllRows(NetworkScenario):
    """stamp's open UPDATE by an unindexed column locks every row, so main's UPDATE of another row times out."""
    kinds, error, mysql, delays = WAIT, "Lock wait timeout", SWITCHES, {"PUT /cmdb": [3.5]}
    shell = {"main": """wait_slot 4; mariadb --skip-print-query-on-error "$PGDATABASE" \\
-e "SET innodb_lock_wait_timeout = 1; UPDATE switches SET firmware = '8.0' WHERE id = 2" """}

    def run_stamp(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "UPDATE switches SET firmware = '7.2' WHERE site = 'ams'")
        request_json("PUT", "/cmdb", {"site": "ams"})
        database.commit()


class NightlyTableCopyBlocksWriter(NetworkScenario):
    """An unrecorded backup holds LOCK TABLES READ, so main's UPDATE exceeds the read timeout of PyMySQL."""
    kinds, error, mysql, unrecorded = WAIT, "Lost connection", SWITCHES, ("backup",)
    shell = {"backup": "wait_slot 1; query_mysql 'LOCK TABLES switches READ; SELECT * FROM switches; DO SLEEP(3)'"}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        run_sql(database, "UPDATE switches SET firmware = %s WHERE id = 1", apply_commands("get version"))


class DiscoveryUpsertWaitsForOpenInsert(NetworkScenario):
    """ztp inserted switch 5 without committing, so the upsert of one of main's workers times out on that key."""
    kinds, error, mysql, delays = WAIT, "1 of 3 workers failed", SWITCHES, {"bootstrap": [3.5]}

    def run_ztp(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "INSERT INTO switches VALUES (5, 'ams', '7.0')")
        apply_commands("bootstrap sw5")
        database.commit()

    def store_switch(self, switch_id: int) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        run_sql(database, "INSERT INTO switches VALUES (%s, 'ams', '7.1') ON DUPLICATE KEY UPDATE site = 'ams'",
                switch_id)

    def run_main(self) -> None:
        wait_slot(4)
        with ThreadPoolExecutor(3) as executor:
            futures = [executor.submit(self.store_switch, switch_id) for switch_id in (3, 5, 7)]
        error_count = sum(future.exception() is not None for future in futures)
        require_condition(not error_count, f"{error_count} of 3 workers failed")


class MariaBackupReadLock(FleetScenario):
    """backup's mariadb-dump holds READ locks while its output pipe is full, so main's INSERT times out."""
    kinds, error = "lock_wait", "Lost connection"
    mysql = ("CREATE TABLE leases(id int, mac text); INSERT INTO leases SELECT seq, md5(seq) FROM seq_1_to_9000;"
             "CREATE TABLE reservations(mac text)")
    shell = {"backup": 'wait_slot 0; mariadb-dump -h 127.0.0.1 -P "$MYSQL_TCP_PORT" "$PGDATABASE" |\n'
                       '{ wait_slot 14; gzip >backup.sql.gz; }'}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(5)
        if not run_sql(database, "SELECT 1 FROM reservations WHERE mac = %s", "02:00:00:00:00:07"):
            run_sql(database, "INSERT INTO reservations VALUES (%s)", "02:00:00:00:00:07")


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


class MariaNamedLock(FleetScenario):
    """discovery holds a GET_LOCK lock during a slow walk of the device, so main's GET_LOCK returns 0 after 1 s."""
    kinds, error, delays = "lock_wait", "polling cycle was skipped", {"walk": [3]}
    mysql = "CREATE TABLE sensors(id int, value int); INSERT INTO sensors VALUES (1, 40)"
    files = {"poll.pl": """use strict; use DBI;
my $database = DBI->connect("dbi:MariaDB:$ENV{PGDATABASE};host=127.0.0.1;port=$ENV{MYSQL_TCP_PORT}", 'root', '');
my ($is_acquired) = $database->selectrow_array('SELECT GET_LOCK(?, 1)', undef, "$ENV{PGDATABASE}.device.6");
$is_acquired or die "polling cycle was skipped";
$database->do('UPDATE sensors SET value = 41');
"""}
    shell = {"main": "wait_slot 3; perl poll.pl"}

    def run_discovery(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "SELECT GET_LOCK(%s, 5)", os.environ["PGDATABASE"] + ".device.6")
        Device().send_command("walk entity")
        database.close()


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


class MariaUnindexedUpdate(FleetScenario):
    """retag's UPDATE on a column with no index locks every row of `devices`, and main's row of another site too."""
    kinds, error = "lock_wait", "inventory is not responding"
    mysql = ("CREATE TABLE devices(id int PRIMARY KEY, site char(3), owner char(9), version char(9));"
             "INSERT INTO devices VALUES (1, 'ams', '', ''), (2, 'fra', '', ''), (3, 'ams', '', '')")
    shell = {"retag": """wait_slot 0; { echo "BEGIN; UPDATE devices SET owner = 'noc' WHERE site = 'ams';"
wait_slot 18; echo 'COMMIT;'; } | mariadb "$PGDATABASE" """}

    def run_main(self) -> None:
        import MySQLdb  # type: ignore[import]
        database = MySQLdb.connect(host="127.0.0.1", port=int(os.environ["MYSQL_TCP_PORT"]), user="root",
                                   db=os.environ["PGDATABASE"], init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(3)
        for _ in range(2):
            try:
                database.cursor().execute("UPDATE devices SET version = %s WHERE id = %s", ("21.4", 2))
                return database.commit()
            except MySQLdb.OperationalError:
                database.rollback()
        raise RuntimeError("inventory is not responding")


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
