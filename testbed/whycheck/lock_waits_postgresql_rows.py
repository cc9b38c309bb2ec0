"""Waits for a lock or a resource: PostgreSQL, on rows."""
import asyncio
import logging
import os
import queue
import subprocess
import sys
import threading
import time
from typing import Any, Optional

import psycopg2
import requests  # type: ignore[import]

from fleet import FleetScenario, define_django_model, open_orm_session
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot
from shared_steps import SWITCHES, WAIT, hold_transaction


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


class RestWaitsForDatabaseLock(FleetScenario):
    """fixup locks the row of prefix 5 directly in PostgreSQL, and the API's UPDATE for main's PATCH waits for it."""
    kinds, error = "lock_wait timeout", "Read timed out"
    postgres = "CREATE TABLE prefixes(id int PRIMARY KEY, role text); INSERT INTO prefixes VALUES (5, 'p2p')"
    files = {"api.py": """import flask, os, psycopg2
app = flask.Flask("api")
@app.patch("/prefixes/<int:prefix_id>")
def update_prefix(prefix_id):
    with psycopg2.connect("") as database:
        database.cursor().execute("UPDATE prefixes SET role = %s WHERE id = %s",
                                  (flask.request.json["role"], prefix_id))
    return {"id": prefix_id}
app.run("127.0.0.1", int(os.environ["SERVER_PORT"]))
"""}
    server = "exec /usr/bin/python3 api.py"

    def run_fixup(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(0)
            run_sql(database, "UPDATE prefixes SET role = upper(role) WHERE id = 5")
            wait_slot(12)

    def run_main(self) -> None:
        wait_slot(4)
        requests.patch(f"http://127.0.0.1:{os.environ['SERVER_PORT']}/prefixes/5", json={"role": "loopback"},
                       timeout=1).raise_for_status()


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


class ParentDeleteWaitsForChildInsert(Scenario):
    """patcher's uncommitted cable refers to rack 9, so main's DELETE of the rack waits. labeler is a bystander."""
    kinds, error = "lock_wait", "decommission failed"
    postgres = ("CREATE TABLE racks(id int PRIMARY KEY); INSERT INTO racks VALUES (9), (10);"
                "CREATE TABLE cables(rack_id int REFERENCES racks, label text); CREATE TABLE tags(name text)")

    def run_patcher(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO cables(rack_id, label) VALUES (9, 'c1')", 0, 10)

    def run_labeler(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO tags VALUES ('blue')", 1, 11)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 800")
        wait_slot(3)
        try:
            run_sql(database, "DELETE FROM racks WHERE id = 9")
        except psycopg2.Error:
            raise SystemExit("decommission failed")


class LeaseExpiresDuringRowWait(Scenario):
    """main's Redis lease expires while it waits for auditor's row lock, so its release fails."""
    kinds, error = "lock_wait", "no longer owned"
    postgres = "CREATE TABLE zones(id int PRIMARY KEY, serial int); INSERT INTO zones VALUES (1, 0)"

    def run_auditor(self) -> None:
        hold_transaction(connect_postgres(False), "SELECT * FROM zones FOR SHARE", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(2)
        with connect_redis().lock("zone:1", timeout=1):
            run_sql(database, "UPDATE zones SET serial = 1 WHERE id = 1")


class UpsertWaitsForUncommittedInsert(Scenario):
    """importer's uncommitted row has the key of main's INSERT ON CONFLICT. tagger inserts another key."""
    kinds, error, postgres = "lock_wait", "sync failed", "CREATE TABLE leases(ip text PRIMARY KEY, mac text)"

    def run_importer(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO leases VALUES ('10.0.0.4', 'aa')", 0, 9)

    def run_tagger(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO leases VALUES ('10.0.0.5', 'bb')", 1, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        run_sql(database, "SET statement_timeout = 700")
        try:
            run_sql(database, "INSERT INTO leases VALUES ('10.0.0.4', 'cc') ON CONFLICT (ip) DO UPDATE SET mac = 'cc'")
        except psycopg2.Error:
            raise SystemExit("sync failed")


class NowaitFindsRowLocked(Scenario):
    """assigner holds the row, so main's three SELECT FOR UPDATE NOWAIT fail."""
    kinds, error = "lock_wait", "no address"
    postgres = "CREATE TABLE subnets(cidr text PRIMARY KEY, next int); INSERT INTO subnets VALUES ('a', 1), ('b', 1)"

    def run_assigner(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE subnets SET next = 2 WHERE cidr = 'a'", 0, 9)

    def run_neighbor(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE subnets SET next = 2 WHERE cidr = 'b'", 1, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        for slot in (2, 3, 4):
            wait_slot(slot)
            try:
                run_sql(database, "SELECT next FROM subnets WHERE cidr = 'a' FOR UPDATE NOWAIT")
                return
            except psycopg2.Error:
                continue
        raise SystemExit("no address")


class BlockingCallStallsEventLoop(Scenario):
    """A blocking wait for editor's row lock stalls main's event loop, so its asyncio deadline passes."""
    kinds, error = "lock_wait", "TimeoutError"
    postgres = "CREATE TABLE seen(id int PRIMARY KEY, n int); INSERT INTO seen VALUES (1, 0)"

    def run_editor(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE seen SET n = 5 WHERE id = 1", 0, 8)

    async def store_sample(self) -> None:
        run_sql(connect_postgres(), "UPDATE seen SET n = 1 WHERE id = 1")
        await asyncio.sleep(0.1)

    def run_main(self) -> None:
        wait_slot(2)
        asyncio.run(asyncio.wait_for(self.store_sample(), 0.8))
