# Two processes allocate VLANs in one SQLite database with mmap_size.
import os
import sqlite3


def open_database():
    database = sqlite3.connect("inventory", isolation_level=None, timeout=60)
    database.executescript("pragma mmap_size=100000000; pragma synchronous=0")
    return database


open_database().executescript("create table vlan(number, owner)")
child = os.fork()
database = open_database()
for _ in range(10):
    database.execute("insert into vlan select count(*), ? from vlan", [os.getpid()])
if not child:
    os._exit(0)
os.wait()
print(database.execute("select * from vlan").fetchall())
