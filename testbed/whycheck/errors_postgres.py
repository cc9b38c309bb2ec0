"""Failures in which no second client takes part, with PostgreSQL."""
import contextlib
import pathlib

import psycopg2

from fixtures import ERROR, SoloScenario
from fleet import FleetScenario, open_orm_session
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, connect_postgres, run_sql, wait_slot


class FlowSelfJoinExceedsStatementLimit(SoloScenario):
    """main's own quadratic query exceeds statement_timeout. No lock is involved."""
    kinds, error = "timeout", "statement timeout"
    postgres = "CREATE TABLE flows AS SELECT generate_series(1, 30000) AS id"

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 900")
        wait_slot(3)
        run_sql(database, "SELECT count(*) FROM flows a, flows b WHERE a.id + b.id = 77")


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


class SlowQueryAlone(Scenario):
    """main's own query is slower than its statement_timeout. writer's lock on another table is irrelevant."""
    kinds, error, has_race = "timeout error", "no report today", False
    postgres = "CREATE TABLE samples(v int); INSERT INTO samples VALUES (1); CREATE TABLE notes AS SELECT 1 AS id"

    def run_writer(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "UPDATE notes SET id = 2")
        wait_slot(7)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 600")
        wait_slot(1)
        try:
            run_sql(database, "SELECT v, pg_sleep(3) FROM samples")
        except Exception:
            raise SystemExit("no report today")


class PgSelfBlocked(FleetScenario):
    """main's audit helper opens a second connection, which waits for the row that main's own transaction updated."""
    kinds, error, has_race = "lock_wait", "lock timeout", False
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text, auditor text); INSERT INTO changes VALUES (31)"

    def record_audit(self, change_id: int) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = '1s'")
        run_sql(database, "UPDATE changes SET auditor = 'automation' WHERE id = %s", change_id)

    def run_main(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(2)
            run_sql(database, "UPDATE changes SET state = 'running' WHERE id = 31")
            Device().send_command("set lldp all on")
            self.record_audit(31)


class PgSlowQuery(FleetScenario):
    """main's own join is too slow for its statement timeout. No lock is involved."""
    kinds, error, has_race = "timeout", "overlap report failed", False
    postgres = ("CREATE TABLE routes(prefix cidr); INSERT INTO routes "
                "SELECT ('10.0.0.0'::inet + n * 4)::cidr FROM generate_series(1, 30000) n")
    files = {"overlaps.pl": """use strict; use DBI;
my $database = DBI->connect('dbi:Pg:', '', '', {PrintError => 0});
$database->do('SET statement_timeout = 700');
my $rows = $database->selectall_arrayref('SELECT count(*) FROM routes a JOIN routes b ON a.prefix >> b.prefix')
    or die "overlap report failed";
"""}
    shell = {"main": "wait_slot 2; perl overlaps.pl"}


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


class CartesianReportTimesOut(NetworkScenario):
    """main's own query lacks a join condition and exceeds statement_timeout. It waits for no lock."""
    kinds, error, has_race = "timeout", "statement timeout", False
    postgres = "CREATE TABLE flows AS SELECT generate_series(1, 3000) AS id"
    shell = {"main": """wait_slot 2; export PGOPTIONS='-c statement_timeout=600'
query_postgres 'SELECT count(*) FROM flows a, flows b, flows c' >report.txt"""}
