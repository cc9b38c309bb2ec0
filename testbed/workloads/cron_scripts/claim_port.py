#!/usr/bin/python3
"""Takes a port under a row lock."""
from netops import JOB, KEY, open_database

database = open_database(autocommit=False)
database.execute("SELECT version FROM ports WHERE id = %s FOR UPDATE", [KEY])
version, = database.fetchone()
database.execute("UPDATE ports SET version = %s, owner = %s WHERE id = %s", [version + 1, JOB, KEY])
database.connection.commit()
print(f"port {KEY} has version {version + 1}")
