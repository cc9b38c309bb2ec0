"""Timeouts in which another client takes part, with PostgreSQL."""
import asyncio
import contextlib
import logging
import os
import queue
import select
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import psycopg2

from fixtures import SWITCHES, WAIT
from fleet import FleetScenario, define_django_model, open_orm_session, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class FlushedRowHeldDuringInstall(NetworkScenario):
    """upgrade flushes an UPDATE of switch 1 and installs firmware before COMMIT. All three tries of main time out."""
    kinds, error, postgres, delays = WAIT, "relocation abandoned", SWITCHES, {"install": [3.5]}

    def run_upgrade(self) -> None:
        session, model = open_orm_session("switches")
        wait_slot(1)
        session.get(model, 1).firmware = "7.2"
        session.flush()
        apply_commands("install 7.2")
        session.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 400")
        wait_slot(4)
        for attempt in range(3):
            try:
                run_sql(database, "UPDATE switches SET site = %s WHERE id = %s", "lon", 1)
                return
            except database.OperationalError:
                logging.warning("attempt %d failed", attempt)
                time.sleep(0.1 * 2 ** attempt)
        raise SystemExit("relocation abandoned")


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


class UplinkInsertWaitsForDecommission(NetworkScenario):
    """decommission's uncommitted DELETE of switch 2 blocks the foreign key check of main's INSERT into uplinks."""
    kinds, error, delays = WAIT, "cabling import failed", {"zeroize": [3]}
    postgres = SWITCHES + "; CREATE TABLE uplinks(switch_id int REFERENCES switches, port text)"

    def run_decommission(self) -> None:
        wait_slot(1)
        with connect_postgres(False) as database:
            run_sql(database, "DELETE FROM switches WHERE id = 2")
            apply_commands("zeroize")

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 900")
        wait_slot(4)
        try:
            for switch_id in (1, 2):
                run_sql(database, "INSERT INTO uplinks VALUES (%s, 'et1')", switch_id)
        except database.Error:
            request_json("PUT", "/imports/7", {"state": "partial"})
            raise SystemExit("cabling import failed")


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


class PgLockChain(FleetScenario):
    """main waits for a row that mover locked, and mover itself waits for a row in billing's long transaction."""
    kinds, error = "lock_wait", "step exceeded its time limit"
    postgres = ("CREATE TABLE ports(id int PRIMARY KEY, tenant int, mtu int); INSERT INTO ports VALUES (4, 1, 1500);"
                "CREATE TABLE tenants(id int PRIMARY KEY, port_count int, due int); INSERT INTO tenants VALUES (2, 0)")
    shell = {"mover": "wait_slot 2; query_postgres 'UPDATE ports SET tenant = 2 WHERE id = 4; "
                      "UPDATE tenants SET port_count = port_count + 1 WHERE id = 2'"}

    def run_billing(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(0)
            run_sql(database, "UPDATE tenants SET due = 30 WHERE id = 2")
            wait_slot(14)

    def run_main(self) -> None:
        wait_slot(5)
        try:
            subprocess.run(["psql", "-c", "UPDATE ports SET mtu = 9000 WHERE id = 4"], timeout=1.2, check=True)
        except subprocess.TimeoutExpired:
            raise SystemExit("step exceeded its time limit")


class PgUniqueInsertWaits(FleetScenario):
    """lldp inserted the same serial number and has not committed, so main's INSERT ON CONFLICT waits for it."""
    kinds, error, postgres = "lock_wait", "onboarding stalled", "CREATE TABLE chassis(serial text UNIQUE, origin text)"

    def run_lldp(self) -> None:
        with connect_postgres(False) as database:
            for slot, serial in ((0, "FX10"), (1, "FX11"), (13, "FX12")):
                wait_slot(slot)
                run_sql(database, "INSERT INTO chassis VALUES (%s, 'lldp') ON CONFLICT DO NOTHING", serial)

    def run_main(self) -> None:
        import psycopg
        database = psycopg.connect(options="-c statement_timeout=900", autocommit=True)
        wait_slot(4)
        try:
            for serial in ("FX09", "FX11"):
                database.execute("INSERT INTO chassis VALUES (%s, 'ztp') ON CONFLICT DO NOTHING", (serial,))
        except psycopg.OperationalError:
            raise RuntimeError("onboarding stalled") from None


class PerlUpdateBlockedByCascade(FleetScenario):
    """decommission's uncommitted DELETE of a device cascades to the interface row that main's Perl script updates."""
    kinds, error = "lock_wait", "counters were not stored"
    postgres = ("CREATE TABLE devices(id int PRIMARY KEY); INSERT INTO devices VALUES (1), (2);"
                "CREATE TABLE interfaces(id int PRIMARY KEY, device_id int REFERENCES devices ON DELETE CASCADE, "
                "octets int); INSERT INTO interfaces VALUES (10, 1, 0), (20, 2, 0)")
    files = {"counters.pl": """use strict; use DBI;
my $database = DBI->connect('dbi:Pg:', '', '', {RaiseError => 1, PrintError => 0});
$database->do('SET lock_timeout = 900');
my $update = $database->prepare('UPDATE interfaces SET octets = ? WHERE id = ?');
eval { $update->execute(1500, $_) for 10, 20; 1 } or die "counters were not stored\\n";
"""}
    shell, delays = {"main": "wait_slot 4; perl counters.pl"}, {"DELETE /dns": [3]}

    def run_decommission(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "DELETE FROM devices WHERE id = 2")
            call_api("DELETE", "/dns/edge2")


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


class PostgresRowLockTimeout(Scenario):
    """billing holds the row lock of invoices 7 in an open transaction, so main's UPDATE exceeds lock_timeout."""
    kinds, error = "lock_wait", "could not close the period"
    postgres = "CREATE TABLE invoices(id int PRIMARY KEY, state text); INSERT INTO invoices VALUES (7,'new'),(8,'new')"

    def run_billing(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE invoices SET state = 'sent' WHERE id = 7")
        wait_slot(8)
        database.commit()

    def run_reminder(self) -> None:
        database = connect_postgres(False)
        wait_slot(1)
        run_sql(database, "UPDATE invoices SET state = 'late' WHERE id = 8")
        wait_slot(8)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 700")
        wait_slot(2)
        try:
            run_sql(database, "UPDATE invoices SET state = 'closed' WHERE id = 7")
        except Exception:
            raise SystemExit("could not close the period")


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


class ChildWaitsForParentLock(Scenario):
    """main holds the row lock of hosts 1 while its psql child updates the row, so subprocess.run times out."""
    kinds, error = "lock_wait deadlock", "hook did not finish"
    postgres = "CREATE TABLE hosts(id int PRIMARY KEY, state text); INSERT INTO hosts VALUES (1, 'new')"

    def run_main(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "SELECT * FROM hosts WHERE id = 1 FOR UPDATE")
        try:
            subprocess.run(["psql", "-c", "UPDATE hosts SET state = 'ready' WHERE id = 1"], timeout=2)
        except subprocess.TimeoutExpired:
            raise SystemExit("hook did not finish")


class PgUnrecordedOperatorLock(FleetScenario):
    """An unrecorded psql session updated the row of circuit 7 and stays uncommitted, so main's UPDATE times out."""
    kinds, error, unrecorded = "lock_wait timeout", "turn-up did not complete", ("operator",)
    postgres = "CREATE TABLE circuits(id int PRIMARY KEY, state text, note text); INSERT INTO circuits VALUES (7), (8)"
    shell = {"operator": """wait_slot 0; { echo "BEGIN; UPDATE circuits SET note = 'x' WHERE id = 7;"; wait_slot 13
echo 'ROLLBACK;'; } | psql""",
             "main": """export PGOPTIONS='-c statement_timeout=1000'; wait_slot 3
for id in 8 7; do query_postgres "UPDATE circuits SET state = 'active' WHERE id = $id" 2>>errors.log ||
  exit_with_error 'turn-up did not complete'; done"""}


class DjangoRowBlockedByBulkUpdate(FleetScenario):
    """importer, in another run, updated all rows of a site in an open transaction; main's select_for_update waits."""
    kinds, error, other_run = "lock_wait", "statement timeout", ("importer",)
    postgres = ("CREATE TABLE device(id serial PRIMARY KEY, site text, status text, tenant text);"
                "INSERT INTO device(site, status) VALUES ('ams', 'active'), ('ams', 'active'), ('fra', 'active')")

    def run_importer(self) -> None:
        model = define_django_model("device", ["site", "tenant"])
        from django.db import transaction
        wait_slot(1)
        with transaction.atomic():
            for site, slot in (("ams", 13), ("fra", 14)):
                model.objects.filter(site=site).update(tenant="retail")
                wait_slot(slot)

    def run_main(self) -> None:
        model = define_django_model("device", ["site", "status"], "-c statement_timeout=900")
        from django.db import transaction
        wait_slot(5)
        with transaction.atomic():
            device = model.objects.select_for_update().get(pk=2)
            device.status = "offline"
            device.save()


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


class PgRowLockDuringDeviceCall(FleetScenario):
    """deployer flushed an update of interface 1 and waits for a slow device before it commits; main's flush waits."""
    kinds, error, delays = "lock_wait", "1 of 3 updates failed", {"commit": [3]}
    postgres = ("CREATE TABLE interfaces(id int PRIMARY KEY, mtu int, description text);"
                "INSERT INTO interfaces VALUES (1, 1500), (2, 1500), (3, 1500)")

    def run_deployer(self) -> None:
        session, model = open_orm_session("interfaces")
        wait_slot(1)
        session.get(model, 1).mtu = 9000
        session.flush()
        Device().send_command("commit")
        session.commit()

    def run_main(self) -> None:
        session, model = open_orm_session("interfaces", connect_args={"options": "-c lock_timeout=800"})
        failure_count = 0
        wait_slot(4)
        for interface_id in (2, 1, 3):
            try:
                session.get(model, interface_id).description = "audited"
                session.commit()
            except Exception:
                session.rollback()
                failure_count += 1
        require_condition(not failure_count, f"{failure_count} of 3 updates failed")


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


class UncommittedUniqueValue(Scenario):
    """discovery's uncommitted INSERT has the same unique MAC address, so main's INSERT exceeds lock_timeout."""
    kinds, error = "lock_wait", "lock timeout"
    postgres = "CREATE TABLE nics(id serial PRIMARY KEY, mac text UNIQUE)"
    shell = {"main": """wait_slot 2; PGOPTIONS='-c lock_timeout=600' psql -c "INSERT INTO nics(mac) VALUES ('0a')" """}

    def run_discovery(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "INSERT INTO nics(mac) VALUES ('0a')")
        wait_slot(10)
        database.rollback()


class LookupQueuedBehindMigration(NetworkScenario):
    """migrate's ALTER TABLE waits for report's open transaction, and main's SELECT queues behind the ALTER TABLE."""
    kinds, error = "lock_wait timeout", "statement timeout"
    postgres = "CREATE TABLE circuits(id int, carrier text); INSERT INTO circuits VALUES (1, 'colt')"
    shell = {"report": "wait_slot 0; { echo 'BEGIN; TABLE circuits;'; wait_slot 14; echo 'COMMIT;'; } | psql",
             "migrate": "wait_slot 3; query_postgres 'ALTER TABLE circuits ADD sla text'",
             "main": """export PGOPTIONS='-c statement_timeout=1s'; wait_slot 6
query_postgres 'SELECT 1'; psql -v VERBOSITY=terse -c 'SELECT carrier FROM circuits'"""}


class WorkerThreadBlockedOnRow(NetworkScenario):
    """claimer holds the row that main's worker thread updates, so main's wait on its result queue times out."""
    kinds, error = "lock_wait timeout", "queue.Empty"
    postgres = "CREATE TABLE optics(id int PRIMARY KEY, power int); INSERT INTO optics VALUES (1, 0), (2, 0)"

    def run_claimer(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "SELECT id FROM optics ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED")
            wait_slot(14)

    def store_power(self, optic_id: int, results: Any) -> None:
        results.put(run_sql(connect_postgres(), "UPDATE optics SET power = -3 WHERE id = %s", optic_id))

    def run_main(self) -> None:
        results: Any = queue.Queue()
        wait_slot(4)
        for optic_id in (1, 2):
            threading.Thread(target=self.store_power, args=(optic_id, results), daemon=True).start()
        for _ in range(2):
            results.get(timeout=1.2)


class RowLockChainThroughRedis(NetworkScenario):
    """billing holds the Redis lock while it waits for the row that editor locked, so main cannot get the lock."""
    kinds, error = "lock_wait timeout", "service order expired"
    postgres = "CREATE TABLE services(id int PRIMARY KEY, rate int); INSERT INTO services VALUES (4, 100)"
    shell = {"editor": """wait_slot 0; { echo 'BEGIN; UPDATE services SET rate = 200 WHERE id = 4;'; wait_slot 14
echo 'COMMIT;'; } | psql"""}

    def run_billing(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        with connect_redis().lock("customer:17"):
            run_sql(database, "UPDATE services SET rate = rate + 10 WHERE id = 4")

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(connect_redis().lock("customer:17").acquire(blocking_timeout=1), "service order expired")


class RackMoveWaitsForImport(NetworkScenario):
    """importer keeps its transaction open during an upload, so main's ORM update of the same row times out."""
    kinds, error = "lock_wait timeout", "rack move aborted"
    postgres = "CREATE TABLE devices(id int PRIMARY KEY, rack text, serial text); INSERT INTO devices VALUES (1), (2)"
    delays = {"PUT /exports": [3]}

    def run_importer(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            for device_id in (1, 2):
                run_sql(database, "UPDATE devices SET serial = %s WHERE id = %s", f"FX{device_id}", device_id)
            call_api("PUT", "/exports/serials", {"count": 2})

    def run_main(self) -> None:
        model = define_django_model("devices", ["rack"], "-c statement_timeout=1000")
        record = model.objects.get(id=2)
        wait_slot(5)
        record.rack = "B7"
        try:
            record.save()
        except Exception:
            sys.exit("rack move aborted")


class ApprovalResetWhilePolling(NetworkScenario):
    """resync writes back the status that it read before approver's update, so main never sees the approval."""
    kinds, error, control_slots = "lost_update overwritten_write", "change window closed", {"approver": 0}
    postgres = "CREATE TABLE tickets(id int PRIMARY KEY, status text); INSERT INTO tickets VALUES (8, 'open')"
    shell = {"approver": "wait_slot 2; query_postgres \"UPDATE tickets SET status = 'approved' WHERE id = 8\"",
             "resync": """status=$(query_postgres 'SELECT status FROM tickets WHERE id = 8'); wait_slot 5
query_postgres "UPDATE tickets SET status = '$status' WHERE id = 8" """}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(8)
        poll_until(lambda: run_sql(database, "SELECT status FROM tickets WHERE id = 8") == [("approved",)], 1,
                   "change window closed")


class NotificationBeforeListen(NetworkScenario):
    """builder sends NOTIFY between main's check of the table and its LISTEN, so main waits for it in vain."""
    kinds, error, control_slots = "early_read timeout missed_message", "build never finished", {"builder": 6}
    postgres = "CREATE TABLE builds(id int)"
    shell = {"builder": "wait_slot 3; query_postgres 'INSERT INTO builds VALUES (5); NOTIFY builds'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        if not run_sql(database, "SELECT id FROM builds"):
            wait_slot(6)
            run_sql(database, "LISTEN builds")
            poll_until(lambda: database.poll() or database.notifies, 2, "build never finished")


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


class ChildInsertWaitsForSite(NetworkScenario):
    """siteaudit locks the site row FOR UPDATE, so the foreign key check of main's INSERT into racks times out."""
    kinds, error = "lock_wait timeout", "onboarding exceeded its budget"
    postgres = ("CREATE TABLE sites(id int PRIMARY KEY); INSERT INTO sites VALUES (3); "
                "CREATE TABLE racks(name text, site_id int REFERENCES sites)")

    def run_siteaudit(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "SELECT * FROM sites WHERE id = 3 FOR UPDATE")
            wait_slot(13)

    def run_main(self) -> None:
        import asyncpg

        async def add_rack() -> None:
            connection = await asyncpg.connect()
            wait_slot(4)
            await connection.execute("INSERT INTO racks VALUES ($1, $2)", "A1", 3, timeout=1)
        try:
            asyncio.run(add_rack())
        except TimeoutError:
            sys.exit("onboarding exceeded its budget")


class NightlyReloadBlocksPerl(NetworkScenario):
    """reload, which is in another run, truncates and refills the table in one transaction that blocks main's query."""
    kinds, error, other_run = "lock_wait timeout", "no target list", ("reload",)
    postgres = "CREATE TABLE targets(host text); INSERT INTO targets VALUES ('pe1')"
    files = {"targets.pl": """use DBI; my $database = DBI->connect('dbi:Pg:', '', '', {PrintError => 0});
$database->do('SET statement_timeout = 900');
my $hosts = $database->selectcol_arrayref('SELECT host FROM targets') or die "no target list\\n"; print @$hosts;"""}
    shell = {"reload": """wait_slot 1; { echo 'BEGIN; TRUNCATE targets;'; wait_slot 14
echo "INSERT INTO targets VALUES ('pe1'); COMMIT;"; } | psql""", "main": "wait_slot 4; perl targets.pl"}


class LinkEndsLockedInReverse(NetworkScenario):
    """main and cabling update the two ends of a link in opposite orders, and PostgreSQL aborts main's transaction."""
    kinds, error = "deadlock", "link update failed: 40P01"
    postgres = "CREATE TABLE ports(id int PRIMARY KEY, speed int); INSERT INTO ports VALUES (1, 10), (2, 10)"

    def run_cabling(self) -> None:
        with connect_postgres(False) as database:
            run_sql(database, "SET deadlock_timeout = '20s'")
            for slot, port_id in ((1, 2), (4, 1)):
                wait_slot(slot)
                run_sql(database, "UPDATE ports SET speed = 25 WHERE id = %s", port_id)

    def run_main(self) -> None:
        try:
            with connect_postgres(False) as database:
                for slot, port_id in ((1, 1), (6, 2)):
                    wait_slot(slot)
                    run_sql(database, "UPDATE ports SET speed = 100 WHERE id = %s", port_id)
        except psycopg2.Error as error:
            sys.exit(f"link update failed: {error.pgcode}")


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


class UpsertWaitsForDiscovery(NetworkScenario):
    """discovery inserted the same MAC address and has not committed, so main's upsert waits until it is killed."""
    kinds, error = "lock_wait timeout", "registration step exited with 124"
    postgres = "CREATE TABLE endpoints(mac text PRIMARY KEY, port text)"
    shell = {"main": """wait_slot 4; timeout 1.5 psql -c "INSERT INTO endpoints VALUES ('aa:01', 'ge4')
ON CONFLICT (mac) DO UPDATE SET port = excluded.port" || exit_with_error "registration step exited with $?" """}

    def run_discovery(self) -> None:
        import psycopg
        with psycopg.connect("") as database:
            wait_slot(1)
            database.execute("INSERT INTO endpoints VALUES (%s, %s)", ("aa:01", "ge2"))
            apply_commands("scan mac-table")
            wait_slot(15)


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


class InterfaceInsertWaitsForDeviceRow(Scenario):
    """The foreign key check of main's INSERT waits for the row of `devices` that rma locked, and asyncpg times out."""
    kinds, error = "lock_wait", "TimeoutError"
    postgres = ("CREATE TABLE devices(id int PRIMARY KEY, serial text); INSERT INTO devices VALUES (4, 'a'), (5, 'b');"
                "CREATE TABLE interfaces(device_id int REFERENCES devices, name text)")

    def run_rma(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "SELECT serial FROM devices WHERE id = 4 FOR UPDATE")
        wait_slot(12)
        database.commit()

    def run_discovery(self) -> None:
        wait_slot(2)
        run_sql(connect_postgres(), "INSERT INTO interfaces VALUES (5, 'xe0')")

    async def insert_interface(self) -> None:
        import asyncpg  # type: ignore[import]
        database = await asyncpg.connect(command_timeout=0.8)
        wait_slot(3)
        await database.execute("INSERT INTO interfaces VALUES ($1, $2)", 4, "xe1")

    def run_main(self) -> None:
        asyncio.run(self.insert_interface())


class ArpReloadBlocksLookup(Scenario):
    """reloader, in another run, truncated `arp` in an open transaction, so timeout(1) ends main's psql SELECT."""
    kinds, error, other_run = "lock_wait", "host cannot be located", ("reloader",)
    postgres = "CREATE TABLE arp(address inet, port text); INSERT INTO arp VALUES ('192.0.2.9', 'ge3')"
    shell = {"reloader": """wait_slot 0; { echo 'BEGIN; TRUNCATE arp;'; wait_slot 13
echo "INSERT INTO arp VALUES ('192.0.2.9', 'ge3'); COMMIT;"; } | psql""",
             "main": """wait_slot 4; timeout 1.2 psql -Atc "SELECT port FROM arp WHERE address = '192.0.2.9'" ||
exit_with_error 'host cannot be located'"""}


class ConfirmTimerExpiresDuringLockWait(Scenario):
    """main waits for approver's row lock between `commit confirmed` and `confirm`, so the device's timer expires."""
    kinds, error = "lock_wait", "change did not persist"
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text); INSERT INTO changes VALUES (31, 'open')"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "commit":
            state["deadline"] = time.monotonic() + int(words[2])
        return "% rolled back" if words[0] == "confirm" and time.monotonic() > state["deadline"] else None

    def run_approver(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "SELECT state FROM changes WHERE id = 31 FOR UPDATE")
        wait_slot(11)
        database.commit()

    def run_main(self) -> None:
        database, device = connect_postgres(), Device()
        wait_slot(2)
        device.send_command("commit confirmed 1")
        run_sql(database, "UPDATE changes SET state = 'applied' WHERE id = 31")
        require_condition(device.send_command("confirm") == "ok", "change did not persist")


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
