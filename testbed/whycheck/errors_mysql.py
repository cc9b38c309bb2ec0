"""Failures in which no second client takes part, with MySQL."""
import pathlib

import pymysql  # type: ignore[import]

from fixtures import SoloScenario
from fleet import FleetScenario, poll_until
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, connect_mysql, require_condition, run_sql, wait_slot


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


class MariaIdleTimeout(FleetScenario):
    """MariaDB closes main's connection, which is idle beyond wait_timeout while main waits for the device."""
    kinds, error, has_race = "timeout network_error", "gone away|Lost connection", False
    mysql, delays = "CREATE TABLE upgrades(id int, state text); INSERT INTO upgrades VALUES (1, '')", {"install": [2]}

    def run_main(self) -> None:
        wait_slot(1)
        database, device = connect_mysql(init_command="SET wait_timeout = 1"), Device()
        run_sql(database, "UPDATE upgrades SET state = 'installing' WHERE id = 1")
        poll_until(lambda: device.send_command("install 21.4") == "ok", 10, "installation failed")
        run_sql(database, "UPDATE upgrades SET state = 'done' WHERE id = 1")


class MisspelledColumn(Scenario):
    """main's SELECT names a column that does not exist."""
    kinds, error, has_race = "error", "export failed", False
    mysql = "CREATE TABLE users(id int PRIMARY KEY, email text); INSERT INTO users VALUES (1, 'a')"
    shell = {"editor": """wait_slot 1; mariadb "$PGDATABASE" -e "UPDATE users SET email = 'b' WHERE id = 1" """}

    def run_main(self) -> None:
        database = connect_mysql()
        run_sql(database, "SELECT email FROM users WHERE id = 1")
        wait_slot(3)
        try:
            run_sql(database, "SELECT emial FROM users WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("export failed")


class DuplicateInOwnInput(Scenario):
    """main's input lists a serial number twice, so its own second INSERT is rejected."""
    kinds, error, has_race = "error", "load aborted", False
    mysql = "CREATE TABLE parts(serial char(2) PRIMARY KEY)"
    files = {"parts.txt": "p1 p2 p1"}
    shell = {"loader": """wait_slot 1; mariadb "$PGDATABASE" -e "INSERT INTO parts VALUES ('q7')" """}

    def run_main(self) -> None:
        database = connect_mysql()
        try:
            for slot, serial in enumerate(pathlib.Path("parts.txt").read_text().split()):
                wait_slot(2 * slot)
                run_sql(database, "INSERT INTO parts VALUES (%s)", serial)
        except pymysql.IntegrityError:
            raise SystemExit("load aborted")


class ForgottenCommitLosesOwnRow(NetworkScenario):
    """main closes its connection without a commit, so its later check does not find its own row."""
    kinds, error, has_race = "script_error unexpected_value", "reservation vanished", False
    mysql = "CREATE TABLE reservations(mac text)"

    def run_main(self) -> None:
        wait_slot(2)
        with connect_mysql(False) as database:
            run_sql(database, "INSERT INTO reservations VALUES ('aa:07')")
        apply_commands("restart dhcp")
        require_condition(run_sql(connect_mysql(), "SELECT mac FROM reservations"), "reservation vanished")


class IdleConnectionClosedByMariadb(NetworkScenario):
    """MariaDB closes main's connection after wait_timeout while main waits for a slow device command."""
    kinds, error, has_race = "network_error timeout", "gone away|Lost connection", False
    mysql, delays = "CREATE TABLE upgrades(state text)", {"install": [2.5]}

    def run_main(self) -> None:
        wait_slot(1)
        database = connect_mysql(init_command="SET wait_timeout = 1")
        run_sql(database, "INSERT INTO upgrades VALUES ('started')")
        apply_commands("install image")
        run_sql(database, "UPDATE upgrades SET state = 'done'")


class ColumnMissingAfterRelease(NetworkScenario):
    """main's query uses a column that the schema has never had."""
    kinds, error, has_race = "error_reply", "billing export failed", False
    mysql = "CREATE TABLE bills(id int, quota int)"
    shell = {"main": """wait_slot 2
query_mysql 'SELECT id, commit_rate FROM bills' 2>export.log >bills.tsv || exit_with_error 'billing export failed'"""}
