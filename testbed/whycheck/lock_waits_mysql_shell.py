"""Waits for a lock or a resource: MariaDB, with shell scripts."""
import os

from fleet import FleetScenario
from operations import NetworkScenario, request_json
from scenario import Device, Scenario, connect_mysql, run_sql, wait_slot
from shared_steps import SWITCHES, WAIT, hold_transaction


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


class MySQLChildInsertBehindParentUpdate(Scenario):
    """mover's open UPDATE of site 3 blocks the foreign key check of main's INSERT."""
    kinds, error = "lock_wait", "rack not added"
    mysql = ("CREATE TABLE sites(id int PRIMARY KEY, name text); INSERT INTO sites VALUES (3, 'a');"
             "CREATE TABLE racks(site int, name text, FOREIGN KEY (site) REFERENCES sites(id))")
    shell = {"main": """wait_slot 2; timeout 1 mariadb "$PGDATABASE" -e "INSERT INTO racks VALUES (3, 'r1')" """
                     "|| exit_with_error 'rack not added'"}

    def run_mover(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE sites SET name = 'b' WHERE id = 3", 0, 10)
