# GDBM maps its file again each time that it grows.
import dbm.gnu
import os

with dbm.gnu.open("devices", "cf") as database:
    for index in range(3000):
        database[f"device{index}"] = os.urandom(8) * (index // 8 + 1)
with dbm.gnu.open("devices") as database:
    print(len(database), database["device2999"][:8].hex())
