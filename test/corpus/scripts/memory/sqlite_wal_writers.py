# Three processes write and read one SQLite database in WAL mode at once, with frequent checkpoints.
import os
import sqlite3


def open_database():
    database = sqlite3.connect("inventory", isolation_level=None, timeout=60)
    database.executescript("pragma synchronous=0; pragma wal_autocheckpoint=20")
    return database


database = open_database()
database.executescript("pragma journal_mode=wal; create table vlan(number unique, owner)")
database.close()
for _ in range(3):
    if not os.fork():
        database = open_database()
        for _ in range(40):
            database.execute("insert into vlan select count(*), ? from vlan", [os.getpid()])
            database.execute("select max(number) from vlan").fetchall()
        database.close()
        os._exit(0)
assert all(os.wait()[1] == 0 for _ in range(3))
database = open_database()
assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
assert database.execute("select count(*) from vlan").fetchall() == [(120,)]
print(database.execute("select * from vlan").fetchall())
