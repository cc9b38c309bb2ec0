# SQLite: positioned reads and writes, fsync and record locks.
import sqlite3

import fleet

for _ in range(2):
    database = sqlite3.connect("inventory.db")
    with database:
        database.execute("CREATE TABLE IF NOT EXISTS devices (name, serial)")
        database.execute("INSERT INTO devices VALUES (?, hex(randomblob(4)))", [fleet.create_stamp()])
    print(database.execute("SELECT * FROM devices ORDER BY random()").fetchall())
    database.close()
