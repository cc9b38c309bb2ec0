"""Waits for a lock or a resource: PostgreSQL, on advisory locks and connections."""
import fcntl
import os
import threading
import time

import psycopg2
import sqlalchemy
import tenacity

from fleet import FleetScenario, poll_until
from operations import NetworkScenario, apply_commands
from scenario import Scenario, call_api, connect_postgres, run_sql, wait_slot
from shared_steps import SWITCHES, WAIT


class SiteAdvisoryLockPolledInVain(NetworkScenario):
    """rollout holds the advisory lock of the site while it pushes, and main polls for it until its deadline."""
    kinds, error, postgres, delays = WAIT, "change window missed", SWITCHES, {"commit": [1.1] * 3}

    def run_rollout(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        run_sql(database, "SELECT pg_advisory_lock(hashtext(%s))", "ams")
        for index in range(3):
            apply_commands(f"load mtu et{index} 9000", "commit")

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(4)
        statement = "SELECT pg_try_advisory_lock(hashtext(%s))"
        poll_until(lambda: run_sql(database, statement, "ams")[0][0], 1, "change window missed")


class PgAdvisoryLockPolled(FleetScenario):
    """nightly, in another run, holds the advisory lock during its slow sync, so main's tries all return false."""
    kinds, error, other_run = "lock_wait", "allocation timed out", ("nightly",)
    postgres, delays = "CREATE TABLE pools(id int, next_host int); INSERT INTO pools VALUES (1, 9)", {"GET /dhcp": [3]}

    def run_nightly(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        run_sql(database, "SELECT pg_advisory_lock(%s)", 100200)
        call_api("GET", "/dhcp/leases")
        run_sql(database, "SELECT pg_advisory_unlock(%s)", 100200)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        poll_until(lambda: run_sql(database, "SELECT pg_try_advisory_lock(%s)", 100200)[0][0], 1,
                   "allocation timed out")
        run_sql(database, "UPDATE pools SET next_host = next_host + 1")


class PgRoleConnectionLimit(FleetScenario):
    """collector's pool holds all three connections that the role may have, so main's attempts to connect fail."""
    kinds, error = "lock_wait timeout", "database did not become available"
    postgres = "CREATE TABLE samples(value int); GRANT ALL ON samples TO PUBLIC"
    setup = 'psql -c "CREATE ROLE $PGDATABASE LOGIN CONNECTION LIMIT 3"'

    def run_collector(self) -> None:
        from psycopg2.pool import SimpleConnectionPool
        wait_slot(0)
        pool = SimpleConnectionPool(3, 3, user=os.environ["PGDATABASE"])
        with pool.getconn() as database:
            run_sql(database, "INSERT INTO samples VALUES (1)")
        wait_slot(13)
        pool.closeall()

    def run_main(self) -> None:
        wait_slot(4)
        for attempt in range(4):
            try:
                return psycopg2.connect(user=os.environ["PGDATABASE"]).close()
            except psycopg2.OperationalError:
                time.sleep(0.1 * 2 ** attempt)
        raise SystemExit("database did not become available")


class AdvisoryLockStatementTimeout(Scenario):
    """migrator, in another run, holds advisory lock 4242, so main's request for it exceeds statement_timeout."""
    kinds, error = "lock_wait", "statement timeout"
    postgres, other_run = "SELECT 1", ("migrator",)

    def run_migrator(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        run_sql(database, "SELECT pg_advisory_lock(4242)")
        wait_slot(9)
        run_sql(database, "SELECT pg_advisory_unlock(4242)")

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 800")
        wait_slot(2)
        run_sql(database, "SELECT pg_advisory_lock(%s)", 4242)


class PrefixAdvisoryLockPolled(NetworkScenario):
    """renumber holds the advisory lock across a slow device command, so all attempts of main to acquire it fail."""
    kinds, error = "lock_wait timeout", "allocator did not become available"
    postgres, delays = "CREATE TABLE prefixes(cidr text)", {"renumber": [3]}

    def run_renumber(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        run_sql(database, "SELECT pg_advisory_lock(100100)")
        apply_commands("renumber vlan20")
        run_sql(database, "SELECT pg_advisory_unlock(100100)")

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(4)
        poll_until(lambda: run_sql(database, "SELECT pg_try_advisory_lock(100100)")[0][0], 1.2,
                   "allocator did not become available")
        run_sql(database, "INSERT INTO prefixes VALUES ('10.8.0.0/24')")


class PollersExhaustConnectionLimit(Scenario):
    """east and west hold both connections that the role may open, so main's retries reach their deadline."""
    kinds, error = "lock_wait timeout", "RetryError"
    setup = 'psql -d postgres -c "CREATE ROLE poller_$PGDATABASE LOGIN CONNECTION LIMIT 2"'
    postgres = "SELECT 1"

    def poll_database(self, end_slot: int = 12) -> None:
        database = psycopg2.connect(user="poller_" + os.environ["PGDATABASE"])
        run_sql(database, "SELECT now()")
        wait_slot(end_slot)
        database.close()

    run_east = run_west = poll_database

    def run_main(self) -> None:
        wait_slot(3)
        tenacity.Retrying(stop=tenacity.stop_after_delay(1), wait=tenacity.wait_fixed(0.3))(self.poll_database, 0)


class TransactionAdvisoryLockInThread(Scenario):
    """A thread of scheduler holds pg_advisory_xact_lock(7) while it waits for the API."""
    kinds, error, postgres = "lock_wait", "slot is taken", "SELECT 1"
    documents, delays = {"/plan": 1}, {"GET /plan": [2.3]}

    def plan_window(self) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "SELECT pg_advisory_xact_lock(7)")
            call_api("GET", "/plan")

    def run_scheduler(self) -> None:
        wait_slot(0)
        threading.Thread(target=self.plan_window).start()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 700")
        wait_slot(3)
        try:
            run_sql(database, "SELECT pg_advisory_xact_lock(7)")
        except psycopg2.Error:
            raise SystemExit("slot is taken")


class PoolLeakedByOwnLoop(Scenario):
    """main never returns its pooled connections, so its third checkout times out."""
    kinds, error, has_race, postgres = "lock_wait timeout deadlock", "QueuePool limit", False, "SELECT 1"

    def run_main(self) -> None:
        engine = sqlalchemy.create_engine("postgresql://", pool_size=2, max_overflow=0, pool_timeout=0.6)
        connections = []
        for _ in range(3):
            connections.append(engine.connect())
            connections[-1].execute("SELECT now()")


class IdleTransactionKilledDuringFlock(Scenario):
    """main waits for packer's flock inside a transaction, and the server ends that idle session."""
    kinds, error, postgres = "lock_wait", "import aborted", "CREATE TABLE imports(name text)"
    shell = {"packer": "wait_slot 0; flock spool.lock sleep 2"}

    def run_main(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SET idle_in_transaction_session_timeout = 700")
        database.commit()
        wait_slot(2)
        run_sql(database, "INSERT INTO imports VALUES ('a')")
        with open("spool.lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            database.commit()
        except psycopg2.Error:
            raise SystemExit("import aborted")


class TryAdvisoryLockPolled(Scenario):
    """leader keeps its session's advisory lock, so main's pg_try_advisory_lock stays false."""
    kinds, error, postgres = "lock_wait", "not elected", "SELECT 1"

    def run_leader(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT pg_advisory_lock(hashtext('sync'))")
        wait_slot(9)

    shell = {"main": """for slot in 1 3 5; do wait_slot $slot
[[ $(psql -Atc "SELECT pg_try_advisory_lock(hashtext('sync'))") == t ]] && exit; done; exit_with_error 'not elected'"""}
