"""Waits for locks, capacity and other waiters, with SQLite."""
import sqlite3

from scenario import Device, Scenario, wait_slot


class SqliteReaderBlocksCommit(Scenario):
    """browser's open cursor keeps a shared lock, so main's commit fails."""
    kinds, error = "lock_wait", "could not store"
    setup = "sqlite3 macs.db 'CREATE TABLE macs(a); INSERT INTO macs VALUES (1), (2), (3)'"
    shell = {"main": "wait_slot 2; sqlite3 -cmd '.timeout 600' macs.db 'INSERT INTO macs VALUES (4)' 2>/dev/null "
                     "|| exit_with_error 'could not store'"}

    def run_browser(self) -> None:
        cursor = sqlite3.connect("macs.db").execute("SELECT * FROM macs")
        cursor.fetchone()
        wait_slot(8)


class SqliteWALWriterCallsDevice(Scenario):
    """collector keeps a write transaction of a WAL database open while it waits for the device."""
    kinds, error, delays = "lock_wait", "database is locked", {"show optics": [2.3]}
    setup = "sqlite3 o.db 'PRAGMA journal_mode=WAL; CREATE TABLE optics(v)'"

    def run_collector(self) -> None:
        database = sqlite3.connect("o.db")
        wait_slot(0)
        database.execute("INSERT INTO optics VALUES (1)")
        Device().send_command("show optics")
        database.commit()

    def run_main(self) -> None:
        wait_slot(2)
        sqlite3.connect("o.db", timeout=0.7).execute("INSERT INTO optics VALUES (2)")
