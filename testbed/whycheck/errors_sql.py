"""Failed calls and error replies: SQL databases."""
import contextlib
import pathlib
import sys

import psycopg2
import pymysql  # type: ignore[import]

from fleet import FleetScenario, open_orm_session
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, connect_mysql, connect_postgres, run_sql, wait_slot
from shared_steps import ERROR, SoloScenario


class ReplicaPortRefusesReport(SoloScenario):
    """main connects to a PostgreSQL replica that is down, and each of its three attempts is refused."""
    kinds, error = ERROR, "capacity report skipped"
    shell = {"main": """wait_slot 2
for _ in 1 2 3; do PGPORT=$CLOSED_PORT query_postgres 'SELECT 1' 2>>jobs.log && exit; sleep 0.3; done
call_redis incr stats:skipped; exit_with_error 'capacity report skipped'"""}


class OrmRejectsReservedVlanNumber(SoloScenario):
    """main's input contains VLAN 4095, which violates a check constraint at COMMIT."""
    kinds, error, files = ERROR, "import rejected", {"vlans.csv": "100\n4095\n"}
    postgres = "CREATE TABLE vlans(id int PRIMARY KEY CHECK (id < 4095))"

    def run_main(self) -> None:
        session, model = open_orm_session("vlans")
        wait_slot(3)
        session.add_all(model(id=int(line)) for line in pathlib.Path("vlans.csv").read_text().split())
        try:
            session.commit()
        except Exception:
            session.rollback()
            raise SystemExit("import rejected")


class PgMissingColumn(FleetScenario):
    """main's query names a column that this database never had, and main hides the error and finds no targets."""
    kinds, error, has_race = "error_reply", "no targets were selected", False
    postgres = "CREATE TABLE devices(name text, device_role text); INSERT INTO devices VALUES ('edge1', 'edge')"
    shell = {"main": """wait_slot 3; query_postgres 'SELECT count(*) FROM devices'
mapfile -t targets < <(query_postgres "SELECT name FROM devices WHERE role = 'edge'" 2>/dev/null)
((${#targets[@]})) || exit_with_error 'no targets were selected'"""}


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


class PgValueTooLong(FleetScenario):
    """The device reports a description longer than the column, so PostgreSQL rejects main's second INSERT."""
    kinds, error, has_race = "error_reply", "current transaction is aborted", False
    postgres = "CREATE TABLE interfaces(name text, description varchar(20))"
    documents = {"description ge1": "uplink", "description ge2": "customer 4411 backup circuit, do not touch",
                 "description ge3": "spare"}

    def run_main(self) -> None:
        import psycopg
        device = Device()
        with psycopg.connect("") as database:
            wait_slot(3)
            for name in ("ge1", "ge2", "ge3"):
                try:
                    database.execute("INSERT INTO interfaces VALUES (%s, %s)",
                                     (name, device.send_command(f"show description {name}")))
                except psycopg.DataError:
                    continue


class CheckConstraintViolated(Scenario):
    """main's MTU violates a CHECK constraint. describer's update of the same row is irrelevant."""
    kinds, error, has_race = "error", "change rejected", False
    postgres = ("CREATE TABLE links(id int PRIMARY KEY, mtu int CHECK (mtu <= 9216), note text);"
                "INSERT INTO links VALUES (1, 1500, '')")
    shell = {"describer": """wait_slot 1; psql -c "UPDATE links SET note = 'spine' WHERE id = 1" """}

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT * FROM links WHERE id = 1")
        wait_slot(5)
        try:
            run_sql(database, "UPDATE links SET mtu = 90000 WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("change rejected")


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


class SwallowedErrorAbortsTransaction(NetworkScenario):
    """main ignores the error for a description that is too long, so the next statement of its transaction fails."""
    kinds, error, has_race = "error_reply", "transaction is aborted", False
    postgres = "CREATE TABLE descriptions(body varchar(8))"

    def run_main(self) -> None:
        wait_slot(2)
        with connect_postgres(False) as database:
            with contextlib.suppress(psycopg2.DataError):
                run_sql(database, "INSERT INTO descriptions VALUES (%s)", "uplink to the core")
            apply_commands("set description ge1 uplink")
            run_sql(database, "SELECT count(*) FROM descriptions")


class ColumnMissingAfterRelease(NetworkScenario):
    """main's query uses a column that the schema has never had."""
    kinds, error, has_race = "error_reply", "billing export failed", False
    mysql = "CREATE TABLE bills(id int, quota int)"
    shell = {"main": """wait_slot 2
query_mysql 'SELECT id, commit_rate FROM bills' 2>export.log >bills.tsv || exit_with_error 'billing export failed'"""}


class RerunHitsExistingCable(NetworkScenario):
    """The cable exists from the start, and main inserts it without a check."""
    kinds, error, has_race = "error_reply", "patch plan rejected", False
    postgres = "CREATE TABLE cables(label text PRIMARY KEY); INSERT INTO cables VALUES ('C-2')"

    def run_main(self) -> None:
        from sqlalchemy.exc import IntegrityError
        session, model = open_orm_session("cables")
        wait_slot(2)
        try:
            for label in ("C-1", "C-2"):
                session.add(model(label=label))
                session.commit()
        except IntegrityError:
            sys.exit("patch plan rejected")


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
