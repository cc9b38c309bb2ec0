"""Actions after a check that no longer holds."""
import hashlib
import json
import os
import pathlib
import shutil
import sqlite3
import sys
from typing import Any, Optional

import psycopg2
import sqlalchemy

import daemons
from fleet import FleetScenario, define_django_model, get_json
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class NeighborRegisteredBetweenCheckAndInsert(NetworkScenario):
    """cdp inserts the neighbor after main found it absent, so main's INSERT violates the primary key."""
    kinds, error = "check_then_insert check_then_act", "discovery aborted"
    setup = "sqlite3 state.db 'CREATE TABLE neighbors(name PRIMARY KEY)'"
    shell = {"cdp": """wait_slot 3; sqlite3 -cmd '.timeout 2000' state.db "INSERT INTO neighbors VALUES ('sw8')" """}

    def run_main(self) -> None:
        database = connect_sqlite()
        wait_slot(1)
        if not database.execute("SELECT 1 FROM neighbors WHERE name = 'sw8'").fetchall():
            apply_commands("get lldp detail")
            wait_slot(6)
            try:
                database.execute("INSERT INTO neighbors VALUES ('sw8')")
            except database.Error:
                raise SystemExit("discovery aborted")


class PgMaxPlusOne(FleetScenario):
    """portal inserts the next VNI after main computed the same one from MAX, so main's Django insert is rejected."""
    kinds, error = "check_then_insert", "tenant network was not created"
    postgres = ("CREATE TABLE segment(id serial PRIMARY KEY, vni text UNIQUE, name text);"
                "INSERT INTO segment(vni) VALUES ('5000')")
    shell = {"portal": """wait_slot 4; vni=$(query_postgres 'SELECT max(vni) FROM segment')
query_postgres "INSERT INTO segment(vni, name) VALUES ('$((vni + 1))', 'shop')" """}

    def run_main(self) -> None:
        model = define_django_model("segment", ["vni", "name"])
        from django.db import DatabaseError, models
        wait_slot(1)
        vni = int(model.objects.aggregate(last=models.Max("vni"))["last"]) + 1
        Device().send_command(f"set vni {vni} lab")
        wait_slot(8)
        try:
            model.objects.create(vni=str(vni), name="lab")
        except DatabaseError:
            raise SystemExit("tenant network was not created")


class SqliteCheckThenInsert(FleetScenario):
    """traps inserts the host between main's check that it is absent and main's INSERT."""
    kinds, error = "check_then_insert", "import stopped at line 2"
    setup, files = "sqlite3 nodes.db 'CREATE TABLE nodes(name PRIMARY KEY, digest)'", {"seed.txt": "sw1\nsw2\n"}
    shell = {"traps": """wait_slot 4
sqlite3 -cmd '.timeout 2000' nodes.db "INSERT OR IGNORE INTO nodes VALUES ('sw2', '')" """}

    def run_main(self) -> None:
        database = sqlite3.connect("nodes.db", isolation_level=None)
        for index, name in enumerate(pathlib.Path("seed.txt").read_text().split()):
            if database.execute("SELECT 1 FROM nodes WHERE name = ?", (name,)).fetchall():
                continue
            digest = hashlib.sha1(Device().send_command(f"show config {name}").encode()).hexdigest()
            wait_slot(index * 7)
            try:
                database.execute("INSERT INTO nodes VALUES (?, ?)", (name, digest))
            except sqlite3.Error:
                raise SystemExit(f"import stopped at line {index + 1}")


class MySQLCheckThenInsert(Scenario):
    """signup and main both find the login free, and main's INSERT violates the unique index."""
    kinds, error = "check_then_insert", "onboarding aborted"
    mysql = "CREATE TABLE logins(id int AUTO_INCREMENT PRIMARY KEY, name varchar(20) UNIQUE)"

    def create_login(self, slot: int) -> None:
        database = connect_mysql()
        wait_slot(0)
        if not run_sql(database, "SELECT id FROM logins WHERE name = %s", "ravi"):
            wait_slot(slot)
            run_sql(database, "INSERT INTO logins(name) VALUES (%s)", "ravi")

    def run_signup(self) -> None:
        self.create_login(2)

    def run_main(self) -> None:
        try:
            self.create_login(3)
        except Exception:
            raise SystemExit("onboarding aborted")


class ListedThenDeleted(Scenario):
    """janitor deletes spool/b.msg between main's listing and its open."""
    kinds, error = "check_then_act", "batch incomplete"
    files = {"spool/a.msg": "one", "spool/b.msg": "two"}
    shell = {"janitor": "wait_slot 2; rm spool/b.msg"}

    def run_main(self) -> None:
        wait_slot(0)
        paths = sorted(pathlib.Path("spool").iterdir())
        wait_slot(4)
        try:
            print([path.read_text() for path in paths])
        except OSError:
            raise SystemExit("batch incomplete")


class DoubleBookedRoom(Scenario):
    """first and second both count no booking of room 5, and both insert one."""
    kinds, error = "check_then_insert write_skew", "calendar is inconsistent"
    postgres = "CREATE TABLE bookings(id serial PRIMARY KEY, room int, guest text)"

    def book_room(self, guest: str, slot: int) -> None:
        with sqlalchemy.create_engine("postgresql://").begin() as connection:
            wait_slot(0)
            if not connection.execute("SELECT count(*) FROM bookings WHERE room = 5").scalar():
                wait_slot(slot)
                connection.execute("INSERT INTO bookings(room, guest) VALUES (5, %s)", guest)

    def run_first(self) -> None:
        self.book_room("ana", 2)

    def run_second(self) -> None:
        self.book_room("bo", 3)

    def run_main(self) -> None:
        wait_slot(5)
        rooms = run_sql(connect_postgres(), "SELECT room FROM bookings")
        require_condition(len(rooms) == len(set(rooms)), "calendar is inconsistent")


class ForeignKeyParentDeleted(Scenario):
    """cleanup deletes the empty project between main's check and its INSERT of a task."""
    kinds, error = "check_then_act write_conflict write_skew", "import rejected"
    postgres = ("CREATE TABLE projects(id int PRIMARY KEY); INSERT INTO projects VALUES (4);"
                "CREATE TABLE tasks(id serial, project int REFERENCES projects)")
    shell = {"cleanup": "wait_slot 1; psql -c 'DELETE FROM projects WHERE id = 4'"}

    def run_main(self) -> None:
        database = connect_postgres()
        if run_sql(database, "SELECT 1 FROM projects WHERE id = 4"):
            wait_slot(5)
            try:
                run_sql(database, "INSERT INTO tasks(project) VALUES (4)")
            except Exception:
                raise SystemExit("import rejected")


class RestNextFreeAddress(FleetScenario):
    """ztp takes the first free address after main listed it and before main's POST, which is rejected."""
    kinds, error = "check_then_insert write_conflict", "KeyError: 'id'"
    documents = {"/ipam/addresses": []}
    shell = {"ztp": """wait_slot 3; address=$(call_api GET /ipam/prefixes/3/available | jq -c '.[0]')
call_api POST /ipam/addresses "$address" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.endswith("/available"):
            pool = [{"address": f"192.0.2.{host}/24"} for host in range(10, 14)]
            return 200, [item for item in pool if item not in state["/ipam/addresses"]]
        if method == "POST" and body in state["/ipam/addresses"]:
            return 400, {"detail": "validation failed"}
        return None

    def run_main(self) -> None:
        wait_slot(0)
        address = get_json("/ipam/prefixes/3/available")[0]
        Device().send_command("ping " + address["address"])
        wait_slot(6)
        created = call_api("POST", "/ipam/addresses", address).json()
        call_api("PUT", "/devices/8/primary", created["id"])


class RestGetOrCreateDuplicates(FleetScenario):
    """main and discovery each find no site and create it, so main's later lookup returns two results."""
    kinds, error, documents = "check_then_insert", "too many values to unpack", {"/sites": []}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/sites?slug="):
            return 200, [site for site in state["/sites"] if site["slug"] == path.split("=")[1]]
        return None

    def ensure_site(self, read_slot: int, write_slot: int) -> None:
        wait_slot(read_slot)
        if not get_json("/sites?slug=osl"):
            wait_slot(write_slot)
            call_api("POST", "/sites", {"slug": "osl"})

    def run_discovery(self) -> None:
        self.ensure_site(1, 5)

    def run_main(self) -> None:
        self.ensure_site(0, 3)
        call_api("PUT", "/racks/1", {"height": 42})
        wait_slot(8)
        site, = get_json("/sites?slug=osl")
        call_api("PATCH", "/racks/1", {"site": site["slug"]})


class DuplicateReceiptNumber(Scenario):
    """north and south both read the same max(number), and both insert its successor."""
    kinds, error = "check_then_insert write_skew", "tax export"
    mysql = ("CREATE TABLE receipts(id int AUTO_INCREMENT PRIMARY KEY, number int, shop text);"
             "INSERT INTO receipts(number) VALUES (700)")

    def issue_receipt(self, shop: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(0)
        number = run_sql(database, "SELECT max(number) FROM receipts")[0][0] + 1
        wait_slot(slot)
        run_sql(database, "INSERT INTO receipts(number, shop) VALUES (%s, %s)", number, shop)

    def run_north(self) -> None:
        self.issue_receipt("north", 2)

    def run_south(self) -> None:
        self.issue_receipt("south", 3)

    def run_main(self) -> None:
        wait_slot(5)
        duplicates = run_sql(connect_mysql(), "SELECT number FROM receipts GROUP BY number HAVING count(*) > 1")
        require_condition(not duplicates, "tax export refused")


class SessionRemovedAfterScan(Scenario):
    """logout deletes a session between main's SCAN and its GET."""
    kinds, error = "check_then_act non_repeatable_read", "TypeError"
    redis_values = {"session:a": "{}", "session:b": "{}"}
    shell = {"logout": "wait_slot 1; call_redis unlink session:b"}

    def run_main(self) -> None:
        client = connect_redis()
        keys = sorted(client.scan_iter("session:*"))
        wait_slot(4)
        print([json.loads(client.get(key)) for key in keys])


class DeviceDecommissionedMidLoop(NetworkScenario):
    """decommission deletes a device after main listed it, so main's later lookup returns no row."""
    kinds, error = "check_then_act non_repeatable_read", "IndexError"
    postgres = "CREATE TABLE switches(id int PRIMARY KEY, ip text); INSERT INTO switches VALUES (1, 'a'), (2, 'b')"
    shell = {"decommission": "wait_slot 4; query_postgres 'DELETE FROM switches WHERE id = 2'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        for switch_id, in run_sql(database, "SELECT id FROM switches ORDER BY id"):
            address = run_sql(database, "SELECT ip FROM switches WHERE id = %s", switch_id)[0][0]
            apply_commands(f"backup {address}")
            wait_slot(7)


class NextLoopbackAllocatedTwice(NetworkScenario):
    """main and turnup read the same highest address, and turnup inserts the next one first, so main's INSERT fails."""
    kinds, error = "check_then_insert", "provisioning rolled back"
    postgres = "CREATE TABLE loopbacks(address inet PRIMARY KEY); INSERT INTO loopbacks VALUES ('10.255.0.4')"
    shell = {"turnup": "wait_slot 4; query_postgres 'INSERT INTO loopbacks SELECT max(address) + 1 FROM loopbacks'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        address = run_sql(database, "SELECT max(address) + 1 FROM loopbacks")[0][0]
        apply_commands(f"load loopback lo0 {address}")
        wait_slot(7)
        try:
            run_sql(database, "INSERT INTO loopbacks VALUES (%s)", address)
        except psycopg2.Error:
            apply_commands("discard")
            sys.exit("provisioning rolled back")


class LastSparePortPopped(NetworkScenario):
    """crossconnect pops the last spare port between main's LLEN and LPOP, so main receives nil."""
    kinds, error = "check_then_act", "TypeError"
    setup = 'redis-cli -p "$REDIS_PORT" rpush spare:ports 47'
    shell = {"crossconnect": "wait_slot 4; call_redis lpop spare:ports"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        if client.llen("spare:ports"):
            request_json("PUT", "/orders/5", {"state": "accepted"})
            wait_slot(7)
            apply_commands(f"set admin ge{int(client.lpop('spare:ports'))} up")


class AvailableAddressTakenFirst(NetworkScenario):
    """vmdeploy reserves the address that the inventory offered to main too, so main's POST is rejected."""
    kinds, error = "check_then_insert check_then_act", "status 400"
    shell = {"vmdeploy": "wait_slot 4; call_api POST /ip-addresses \"$(call_api GET /prefixes/2/available-ips)\""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        used = state.setdefault("used", [])
        if path.endswith("available-ips"):
            return 200, {"address": f"10.2.0.{len(used) + 1}"}
        if path == "/ip-addresses":
            if body in used:
                return 400, {"error": "duplicate"}
            used.append(body)
            return 201, body
        return None

    def run_main(self) -> None:
        wait_slot(1)
        address = get_json("/prefixes/2/available-ips")
        apply_commands("ping " + address["address"])
        wait_slot(7)
        request_json("POST", "/ip-addresses", address)


class SnmpRowIndexCreatedFirst(NetworkScenario):
    """traps creates the table row whose index main found free, so the agent rejects main's creation of that row."""
    kinds, error, server = "check_then_insert check_then_act", "target was refused", daemons.SNMP_SERVER
    files = {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}
    shell = {name: f"""column=1.3.6.1.6.3.12.1.3.1.7; index=97; wait_slot 1
while [[ $(snmpget -c private {daemons.SNMP_OPTIONS} $column.$index) == [0-9] ]]; do index=$((index + 1)); done
wait_slot {slot}; snmpset -c private {daemons.SNMP_OPTIONS} $column.$index i 5 2>{name}.log ||
exit_with_error 'target was refused'""" for name, slot in (("traps", 4), ("main", 7))}


class RetentionRemovesListedBackup(NetworkScenario):
    """retention deletes a backup between main's listing and its copy."""
    kinds, error = "check_then_act", "offsite copy failed with errno 2"
    files = {"backups/a.cfg": "a", "backups/b.cfg": "b", "offsite/index": ""}
    shell = {"retention": "wait_slot 4; find backups -name 'b.*' -delete"}

    def run_main(self) -> None:
        wait_slot(1)
        try:
            for path in sorted(pathlib.Path("backups").iterdir()):
                shutil.copy(path, "offsite")
                wait_slot(7)
        except OSError as error:
            sys.exit(f"offsite copy failed with errno {error.errno}")


class GetOrCreateMakesTwoVendors(NetworkScenario):
    """main and importer both find no vendor and insert one, so main's scalar subquery returns two rows."""
    kinds, error = "check_then_insert write_skew", "more than 1 row"
    mysql = "CREATE TABLE vendors(id serial, name text); CREATE TABLE models(name text, vendor_id int)"
    shell = {name: f"""wait_slot 1; found=$(query_mysql "SELECT id FROM vendors WHERE name = 'acme'"); wait_slot {slot}
[[ $found ]] || query_mysql "INSERT INTO vendors(name) VALUES ('acme')"
query_mysql "INSERT INTO models VALUES ('{name}', (SELECT id FROM vendors WHERE name = 'acme'))" 2>{name}.log ||
exit_with_error "$(tail -1 {name}.log)" """
             for name, slot in (("importer", 4), ("main", 7))}


class UnusedVrfCollectedBeforeUse(NetworkScenario):
    """collector deletes the VRF that main created and has not referenced yet, so main's foreign key is violated."""
    kinds, error = "check_then_act overwritten_write write_conflict", "IntegrityError"
    postgres = "CREATE TABLE vrfs(id int PRIMARY KEY); CREATE TABLE bindings(vrf_id int REFERENCES vrfs)"
    shell = {"collector": "wait_slot 4; query_postgres 'DELETE FROM vrfs WHERE id NOT IN (TABLE bindings)'"}

    def run_main(self) -> None:
        import peewee
        database = peewee.PostgresqlDatabase(os.environ["PGDATABASE"])
        wait_slot(1)
        database.execute_sql("INSERT INTO vrfs VALUES (%s)", (12,))
        apply_commands("set vrf blue 12")
        wait_slot(7)
        try:
            database.execute_sql("INSERT INTO bindings VALUES (%s)", (12,))
        except peewee.DatabaseError as error:
            sys.exit(f"service activation: {type(error).__name__}")
