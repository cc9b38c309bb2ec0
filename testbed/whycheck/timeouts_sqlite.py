"""Timeouts in which another client takes part, with SQLite."""
import sqlite3
import time

from fixtures import SQLITE_SETUP, WAIT
from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import Device, Scenario, wait_slot


class MacImportHoldsSqliteWriter(NetworkScenario):
    """collect keeps a SQLite write transaction open during a slow device query, past main's busy timeout."""
    kinds, error, setup, delays = WAIT, "database is locked", SQLITE_SETUP, {"get mac": [3]}
    shell = {"main": "wait_slot 4; sqlite3 -cmd '.timeout 900' state.db 'DELETE FROM macs WHERE port = 2'"}

    def run_collect(self) -> None:
        wait_slot(1)
        with sqlite3.connect("state.db") as database:
            database.execute("DELETE FROM macs")
            database.execute("INSERT INTO macs VALUES (?)", [apply_commands("get mac table")])


class LazyCursorBlocksSqliteCommit(NetworkScenario):
    """export calls the API while it iterates over a cursor, and its shared lock makes main's COMMIT time out."""
    kinds, error, setup, delays = WAIT, "database is locked", SQLITE_SETUP, {"PUT /macs": [3]}

    def run_export(self) -> None:
        wait_slot(1)
        for (port,) in connect_sqlite().execute("SELECT port FROM macs"):
            request_json("PUT", f"/macs/{port}", {})

    def run_main(self) -> None:
        wait_slot(4)
        with sqlite3.connect("state.db", timeout=0.9) as database:
            apply_commands("set admin et9 up")
            database.execute("INSERT INTO macs VALUES (9)")


class SqliteWriterHoldsDuringPoll(FleetScenario):
    """scanner keeps a write transaction open while it polls slow devices, so main's peewee insert times out."""
    kinds, error, delays = "lock_wait", "could not store the result", {"walk": [1, 1, 1]}
    setup = "sqlite3 nms.db 'PRAGMA journal_mode = WAL; CREATE TABLE macs(port); CREATE TABLE events(text)'"

    def run_scanner(self) -> None:
        device = Device()
        wait_slot(0)
        with sqlite3.connect("nms.db") as database:
            database.execute("DELETE FROM macs")
            for index in range(3):
                database.execute("INSERT INTO macs VALUES (?)", (device.send_command(f"walk fdb {index}"),))

    def run_main(self) -> None:
        import peewee
        events = peewee.Table("events", ("text",)).bind(peewee.SqliteDatabase("nms.db", timeout=0.8))
        wait_slot(4)
        try:
            events.insert(text="link down").execute()
        except peewee.OperationalError:
            raise SystemExit("could not store the result")


class SqliteShellImport(FleetScenario):
    """loader's sqlite3 holds an exclusive transaction while its input arrives, so main's query times out."""
    kinds, error = "lock_wait", "vendor lookup failed"
    setup = "sqlite3 oui.db \"CREATE TABLE oui(prefix, vendor); INSERT INTO oui VALUES ('02', 'local')\""
    shell = {"loader": """wait_slot 0; { echo 'BEGIN EXCLUSIVE;'; for n in 4 8 12; do wait_slot $n
echo "INSERT INTO oui VALUES ('$n', 'vendor');"; done; echo 'COMMIT;'; } | sqlite3 oui.db""",
             "main": """wait_slot 3; vendor=$(sqlite3 -cmd '.timeout 900' oui.db 'SELECT vendor FROM oui' 2>&1) ||
exit_with_error 'vendor lookup failed'; call_redis set vendor "$vendor" """}


class SqliteDatabaseLocked(Scenario):
    """importer holds SQLite's write lock on state.db for longer than main's busy timeout."""
    kinds, error = "lock_wait", "database is locked"

    def run_importer(self) -> None:
        database = sqlite3.connect("state.db", isolation_level=None)
        database.execute("BEGIN IMMEDIATE")
        database.execute("CREATE TABLE rows(id)")
        wait_slot(8)
        database.execute("COMMIT")

    def run_main(self) -> None:
        wait_slot(2)
        sqlite3.connect("state.db", timeout=0.6).execute("CREATE TABLE marks(id)")


class SqliteFleetReaderBlocksCommit(FleetScenario):
    """report keeps a SELECT cursor open while it queries devices, and its shared lock blocks main's COMMIT."""
    kinds, error, delays = "lock_wait", "database is locked", {"ping": [1, 1, 1]}
    setup = ("sqlite3 hosts.db \"CREATE TABLE hosts(name, seen);"
             "INSERT INTO hosts VALUES ('a', 0), ('b', 0), ('c', 0), ('d', 0), ('e', 0)\"")

    def run_report(self) -> None:
        device = Device()
        wait_slot(0)
        for name, in sqlite3.connect("hosts.db").execute("SELECT name FROM hosts"):
            print(name, device.send_command(f"ping {name}"))

    def run_main(self) -> None:
        wait_slot(3)
        with sqlite3.connect("hosts.db", timeout=0.8) as database:
            database.execute("INSERT INTO hosts VALUES (?, ?)", ("f", 1))


class ArpImportHoldsSqliteWriter(NetworkScenario):
    """importer keeps a SQLite write transaction open while it waits for the device, beyond main's busy timeout."""
    kinds, error, delays = "lock_wait timeout", "database is locked", {"dump": [3]}
    setup = "sqlite3 state.db 'PRAGMA journal_mode = WAL; CREATE TABLE arp(ip); CREATE TABLE notes(body)'"

    def run_importer(self) -> None:
        database = connect_sqlite()
        wait_slot(1)
        database.execute("BEGIN IMMEDIATE")
        database.execute("INSERT INTO arp VALUES (?)", (apply_commands("dump arp"),))
        database.execute("COMMIT")

    def run_main(self) -> None:
        import peewee
        database = peewee.SqliteDatabase("state.db", timeout=1)
        wait_slot(4)
        peewee.Table("notes", ("body",)).bind(database).insert(body="replaced optic").execute()


class OpenCursorBlocksSqliteCommit(NetworkScenario):
    """pinger iterates over a SQLite cursor slowly and keeps its shared lock, so main cannot commit."""
    kinds, error = "lock_wait timeout", "could not store the result"
    setup = "sqlite3 state.db 'CREATE TABLE hosts(id); INSERT INTO hosts VALUES (1), (2), (3), (4), (5)'"
    shell = {"main": """wait_slot 4
sqlite3 -cmd '.timeout 900' state.db 'DELETE FROM hosts WHERE id = 5' 2>>cron.log ||
exit_with_error 'could not store the result'"""}

    def run_pinger(self) -> None:
        wait_slot(1)
        for host_id, in connect_sqlite().execute("SELECT id FROM hosts"):
            apply_commands(f"ping host{host_id}")
            time.sleep(0.9)
