#!/usr/bin/python3
"""Puts a site into maintenance."""
from netops import KEY, open_database

database = open_database()
database.execute("SET lock_timeout = '4s'")
database.execute("UPDATE sites SET state = 'maintenance' WHERE id = %s", [KEY])
print(f"site {KEY} is in maintenance")
