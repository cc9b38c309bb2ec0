"""Waits for a lock or a resource: PostgreSQL, on tables and schemas."""
import asyncio
import sys

import psycopg2

from fleet import FleetScenario, define_django_model, open_orm_session
from operations import NetworkScenario, apply_commands
from scenario import Scenario, call_api, connect_postgres, run_sql, wait_slot
from shared_steps import SWITCHES, WAIT, hold_transaction, poll_services


class IndexMigrationBlocksOnboarding(NetworkScenario):
    """migrate keeps the SHARE lock of CREATE INDEX until COMMIT, so main's INSERT exceeds statement_timeout."""
    kinds, error, postgres, other_run = WAIT, "onboarding failed", SWITCHES, ("migrate",)
    shell = {"migrate": "wait_slot 1; psql -1 -c 'CREATE INDEX ON switches(site)' -c 'SELECT pg_sleep(3)'",
             "main": """open_device; wait_slot 4; run_cli set hostname sw3
PGOPTIONS=-cstatement_timeout=900 query_postgres "INSERT INTO switches VALUES (3, 'ams', '7.1')" 2>>jobs.log ||
exit_with_error 'onboarding failed'"""}


class DjangoReadQueuedBehindAlter(NetworkScenario):
    """audit is idle in a transaction, migrate's ALTER waits for it, and main's SELECT waits behind the ALTER."""
    kinds, error, postgres, delays = WAIT, "statement timeout", SWITCHES, {"PUT /audit": [3.5]}
    shell = {"migrate": "wait_slot 2; query_postgres 'ALTER TABLE switches ADD rack text'"}

    def run_audit(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        call_api("PUT", "/audit", run_sql(database, "SELECT * FROM switches"))
        database.commit()

    def run_main(self) -> None:
        model = define_django_model("switches", ["site"], "-c statement_timeout=1000")
        wait_slot(5)
        for switch in model.objects.filter(site="ams"):
            apply_commands(f"set location {switch.site}")


class PgAlterWaitsForIdleReader(FleetScenario):
    """exporter's ORM session stays idle in a transaction after a SELECT, so main's ALTER TABLE times out."""
    kinds, error = "lock_wait", "migration 0042 failed"
    postgres = "CREATE TABLE sites(id int PRIMARY KEY, name text); INSERT INTO sites VALUES (1, 'ams')"
    files = {"0042.sql": "SET lock_timeout = '1s';\nCREATE TABLE regions(id int);\nALTER TABLE sites ADD region int;\n"}
    shell = {"main": "wait_slot 5; psql -v ON_ERROR_STOP=1 -f 0042.sql &>migrate.log ||\n"
                     "exit_with_error 'migration 0042 failed'"}

    def run_exporter(self) -> None:
        session, model = open_orm_session("sites")
        wait_slot(0)
        names = [site.name for site in session.query(model)]
        for slot in (4, 9, 14):
            call_api("PUT", "/metrics/sites", names)
            wait_slot(slot)


class PgViewRefresh(FleetScenario):
    """refresher's slow REFRESH MATERIALIZED VIEW holds an exclusive lock, so main's SELECT of the view times out."""
    kinds, error = "lock_wait", "path computation timed out"
    postgres = ("CREATE TABLE links(a text, z text); INSERT INTO links VALUES ('p1', 'p2');"
                "CREATE TABLE cost(seconds float); INSERT INTO cost VALUES (0); CREATE MATERIALIZED VIEW topology AS "
                "SELECT a, z, pg_sleep(seconds)::text FROM links, cost; UPDATE cost SET seconds = 3")
    shell = {"refresher": "wait_slot 0; query_postgres 'REFRESH MATERIALIZED VIEW topology'"}

    def run_main(self) -> None:
        import asyncio
        import asyncpg

        async def compute_path() -> None:
            database = await asyncpg.connect()
            await database.fetch("SELECT * FROM links")
            wait_slot(4)
            try:
                await asyncio.wait_for(database.fetch("SELECT z FROM topology WHERE a = $1", "p1"), 1)
            except asyncio.TimeoutError:
                raise RuntimeError("path computation timed out") from None
        asyncio.run(compute_path())


class QueuedBehindMigration(Scenario):
    """main's SELECT queues behind migrator's ALTER, which waits for analyst's open transaction on `orders`."""
    kinds, error = "lock_wait", "dashboard is empty"
    postgres = "CREATE TABLE orders(id int PRIMARY KEY); INSERT INTO orders VALUES (1)"

    def run_analyst(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SELECT count(*) FROM orders")
        wait_slot(9)
        database.commit()

    def run_migrator(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        run_sql(database, "ALTER TABLE orders ADD COLUMN note text")

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 700")
        wait_slot(3)
        try:
            run_sql(database, "SELECT id FROM orders WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("dashboard is empty")


class LookupQueuedBehindMigration(NetworkScenario):
    """migrate's ALTER TABLE waits for report's open transaction, and main's SELECT queues behind the ALTER TABLE."""
    kinds, error = "lock_wait timeout", "statement timeout"
    postgres = "CREATE TABLE circuits(id int, carrier text); INSERT INTO circuits VALUES (1, 'colt')"
    shell = {"report": "wait_slot 0; { echo 'BEGIN; TABLE circuits;'; wait_slot 14; echo 'COMMIT;'; } | psql",
             "migrate": "wait_slot 3; query_postgres 'ALTER TABLE circuits ADD sla text'",
             "main": """export PGOPTIONS='-c statement_timeout=1s'; wait_slot 6
query_postgres 'SELECT 1'; psql -v VERBOSITY=terse -c 'SELECT carrier FROM circuits'"""}


class IndexBuildBlocksEvents(NetworkScenario):
    """An unrecorded administrator creates an index in an open transaction, which blocks main's three INSERTs."""
    kinds, error, unrecorded = "lock_wait timeout external_write", "RetryError", ("administrator",)
    postgres = "CREATE TABLE events(message text)"
    shell = {"administrator": "wait_slot 1; { echo 'BEGIN; CREATE INDEX ON events(message);'; wait_slot 14; } | psql"}

    def run_main(self) -> None:
        import tenacity
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 400")
        wait_slot(4)
        apply_commands("set mtu ge1 9000")
        retrying = tenacity.Retrying(stop=tenacity.stop_after_attempt(3))
        try:
            retrying(run_sql, database, "INSERT INTO events VALUES ('mtu')")
        except tenacity.RetryError as error:
            sys.exit(str(error))


class NightlyReloadBlocksPerl(NetworkScenario):
    """reload, which is in another run, truncates and refills the table in one transaction that blocks main's query."""
    kinds, error, other_run = "lock_wait timeout", "no target list", ("reload",)
    postgres = "CREATE TABLE targets(host text); INSERT INTO targets VALUES ('pe1')"
    files = {"targets.pl": """use DBI; my $database = DBI->connect('dbi:Pg:', '', '', {PrintError => 0});
$database->do('SET statement_timeout = 900');
my $hosts = $database->selectcol_arrayref('SELECT host FROM targets') or die "no target list\\n"; print @$hosts;"""}
    shell = {"reload": """wait_slot 1; { echo 'BEGIN; TRUNCATE targets;'; wait_slot 14
echo "INSERT INTO targets VALUES ('pe1'); COMMIT;"; } | psql""", "main": "wait_slot 4; perl targets.pl"}


class ConcurrentIndexWaitsForCollector(Scenario):
    """main's CREATE INDEX CONCURRENTLY waits for collector's open transaction, which inserted into `flows`."""
    kinds, error, postgres = "lock_wait", "maintenance overran", "CREATE TABLE flows(source inet, octets int)"
    shell = {"main": "wait_slot 3; PGOPTIONS='-c statement_timeout=900' psql -c "
                     "'CREATE INDEX CONCURRENTLY ON flows(source)' 2>/dev/null "
                     "|| exit_with_error 'maintenance overran'"}

    def run_collector(self) -> None:
        import psycopg  # type: ignore[import]
        with psycopg.connect("") as database:
            for slot in (0, 6, 12):
                wait_slot(slot)
                database.execute("INSERT INTO flows VALUES (%s, %s)", (f"192.0.2.{slot}", 1500))


class ArpReloadBlocksLookup(Scenario):
    """reloader, in another run, truncated `arp` in an open transaction, so timeout(1) ends main's psql SELECT."""
    kinds, error, other_run = "lock_wait", "host cannot be located", ("reloader",)
    postgres = "CREATE TABLE arp(address inet, port text); INSERT INTO arp VALUES ('192.0.2.9', 'ge3')"
    shell = {"reloader": """wait_slot 0; { echo 'BEGIN; TRUNCATE arp;'; wait_slot 13
echo "INSERT INTO arp VALUES ('192.0.2.9', 'ge3'); COMMIT;"; } | psql""",
             "main": """wait_slot 4; timeout 1.2 psql -Atc "SELECT port FROM arp WHERE address = '192.0.2.9'" ||
exit_with_error 'host cannot be located'"""}


class VacuumFullBehindCursor(Scenario):
    """exporter's open cursor holds the table, so main's VACUUM FULL times out."""
    kinds, error, postgres = "lock_wait", "not compacted", "CREATE TABLE syslog AS SELECT generate_series(1, 9) AS n"
    shell = {"main": "wait_slot 3; timeout 1 psql -c 'VACUUM FULL syslog' || exit_with_error 'not compacted'"}

    def run_exporter(self) -> None:
        cursor = connect_postgres(False).cursor("export")
        cursor.execute("SELECT n FROM syslog")
        cursor.fetchone()
        wait_slot(10)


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


class SlowSelectBlocksAlter(Scenario):
    """report's running SELECT holds the table, so main's ALTER exceeds lock_timeout."""
    kinds, error = "lock_wait", "migration failed"
    postgres = "CREATE TABLE peers(asn int); INSERT INTO peers VALUES (1)"
    shell = {"report": "wait_slot 0; psql -c 'SELECT pg_sleep(2.5) FROM peers'",
             "main": "wait_slot 3; psql -v ON_ERROR_STOP=1 -c 'SET lock_timeout = 600' -c "
                     "'ALTER TABLE peers ADD note text' "
                     "2>/dev/null || exit_with_error 'migration failed'"}


class PipelineStalledBySlowConsumer(Scenario):
    """timeout(1) ends main's pipeline, whose last stage waits for loader's table lock."""
    kinds, error, postgres = "lock_wait", "import timed out", "CREATE TABLE macs(n int)"
    shell = {"main": """wait_slot 2; timeout 1 bash -c 'seq 90000 | psql -c "COPY macs FROM STDIN"' """
                     "|| exit_with_error 'import timed out'"}

    def run_loader(self) -> None:
        hold_transaction(connect_postgres(False), "TRUNCATE macs", 0, 10)
