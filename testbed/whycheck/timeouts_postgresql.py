"""Timeouts and signals: PostgreSQL."""
import contextlib
import os
import select
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import sqlalchemy

from fleet import FleetScenario
from operations import NetworkScenario
from scenario import Scenario, connect_postgres, require_condition, run_sql, wait_slot
from shared_steps import SoloScenario, hold_transaction, poll_services


class FlowSelfJoinExceedsStatementLimit(SoloScenario):
    """main's own quadratic query exceeds statement_timeout. No lock is involved."""
    kinds, error = "timeout", "statement timeout"
    postgres = "CREATE TABLE flows AS SELECT generate_series(1, 30000) AS id"

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 900")
        wait_slot(3)
        run_sql(database, "SELECT count(*) FROM flows a, flows b WHERE a.id + b.id = 77")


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


class PoolExhaustedByThread(Scenario):
    """A slow query of main's second thread occupies the pool's only connection, so the first thread times out."""
    kinds, error, postgres = "timeout lock_wait", "QueuePool limit", "SELECT 1"

    def run_main(self) -> None:
        engine = sqlalchemy.create_engine("postgresql://", pool_size=1, max_overflow=0, pool_timeout=0.6)
        wait_slot(0)
        threading.Thread(target=engine.execute, args=("SELECT pg_sleep(2)",)).start()
        wait_slot(2)
        engine.execute("SELECT now()")


class CartesianReportTimesOut(NetworkScenario):
    """main's own query lacks a join condition and exceeds statement_timeout. It waits for no lock."""
    kinds, error, has_race = "timeout", "statement timeout", False
    postgres = "CREATE TABLE flows AS SELECT generate_series(1, 3000) AS id"
    shell = {"main": """wait_slot 2; export PGOPTIONS='-c statement_timeout=600'
query_postgres 'SELECT count(*) FROM flows a, flows b, flows c' >report.txt"""}


class RoleConnectionsExhausted(NetworkScenario):
    """poller's threads occupy all connections of the shared role, so main's connection attempts reach the deadline."""
    kinds, error = "timeout lock_wait", "database did not come up"
    postgres = "CREATE TABLE samples(value int)"
    setup = 'psql -c "CREATE ROLE $PGDATABASE LOGIN CONNECTION LIMIT 3"'
    shell = {"main": """wait_slot 4; for attempt in 1 2 3 4; do
psql -U "$PGDATABASE" -c 'SELECT 1' 2>/dev/null && exit; sleep 0.2; done; exit_with_error 'database did not come up'"""}

    def poll_device(self, index: int) -> None:
        with contextlib.closing(psycopg2.connect(user=os.environ["PGDATABASE"])) as database:
            run_sql(database, "SELECT %s", index)
            wait_slot(14)

    def run_poller(self) -> None:
        wait_slot(1)
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(self.poll_device, range(3)))


class NotificationHeldByOpenTransaction(Scenario):
    """provisioner's NOTIFY is in a transaction that commits only after main's wait for it has timed out."""
    kinds, error, postgres = "timeout early_read lock_wait", "turn-up stalled", "SELECT 1"

    def run_provisioner(self) -> None:
        database = connect_postgres(False)
        wait_slot(3)
        run_sql(database, "NOTIFY circuit_ready, 'c81'")
        wait_slot(11)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "LISTEN circuit_ready")
        wait_slot(1)
        require_condition(select.select([database], [], [], 1.3)[0], "turn-up stalled")


class PostgresConnectToSilentPort(Scenario):
    """The pooler accepts and never answers, so psql's connect_timeout expires."""
    kinds, error, has_race = "timeout", "no database", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; PGCONNECT_TIMEOUT=2 psql -p "$SERVER_PORT" -c "SELECT 1" || '
                     'exit_with_error "no database"'}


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
