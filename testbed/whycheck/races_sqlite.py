"""Races and half-applied changes, with SQLite."""
import hashlib
import pathlib
import sqlite3
import sys
from typing import Any, Optional

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import Device, Scenario, require_condition, wait_slot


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


class SqliteTableDroppedForRebuild(NetworkScenario):
    """rebuild drops the SQLite table and creates it later, and main queries it in between."""
    kinds, error = "half_applied intermediate_read", "lookup unavailable"
    setup = "sqlite3 state.db 'CREATE TABLE oui(prefix, vendor)'"
    shell = {"rebuild": """wait_slot 1; sqlite3 state.db 'DROP TABLE oui'; wait_slot 9
sqlite3 state.db 'CREATE TABLE oui(prefix, vendor)'"""}

    def run_main(self) -> None:
        wait_slot(5)
        try:
            connect_sqlite().execute("SELECT vendor FROM oui WHERE prefix = ?", (apply_commands("get mac"),))
        except sqlite3.Error:
            sys.exit("lookup unavailable")


class SqliteSerialReused(NetworkScenario):
    """main and ddns read the same zone serial from SQLite, so the server refuses main's equal serial."""
    kinds, error = "lost_update", "status 409"
    setup = "sqlite3 state.db 'CREATE TABLE zones(serial); INSERT INTO zones VALUES (70)'"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (409, {"error": "not newer"}) if path == "/zone" and state.get(path) == body else None

    def publish_zone(self, slot: int) -> None:
        database = connect_sqlite()
        wait_slot(1)
        serial = database.execute("SELECT serial FROM zones").fetchall()[0][0] + 1
        wait_slot(slot)
        database.execute("UPDATE zones SET serial = ?", (serial,))
        request_json("PUT", "/zone", {"serial": serial})

    def run_ddns(self) -> None:
        self.publish_zone(4)

    def run_main(self) -> None:
        self.publish_zone(7)


class SqliteDeviceRenamed(Scenario):
    """renamer changes the hostname in SQLite between main's SELECT and its UPDATE, which then matches no row."""
    kinds, error = "write_conflict overwritten_write", "audit result was dropped"
    setup = """sqlite3 inventory.db "CREATE TABLE nodes(name, audited); INSERT INTO nodes VALUES ('sw1', 0)" """
    shell = {"renamer": """wait_slot 2; sqlite3 inventory.db "UPDATE nodes SET name = 'oslo-sw1'" """}

    def run_main(self) -> None:
        database = sqlite3.connect("inventory.db", isolation_level=None)
        ((name,),) = database.execute("SELECT name FROM nodes WHERE NOT audited").fetchall()
        Device().send_command("show version")
        wait_slot(6)
        require_condition(database.execute("UPDATE nodes SET audited = 1 WHERE name = ?", (name,)).rowcount,
                          "audit result was dropped")
