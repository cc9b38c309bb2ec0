#!/usr/bin/python3
"""Marks a site as reviewed, with the size of its report. Each eighth review fetches the full report."""
import random

from netops import KEY, call_api, open_database

database = open_database(autocommit=False)
database.execute("UPDATE sites SET state = 'reviewed' WHERE id = %s", [KEY])
report = call_api("GET", "/reports/full" if random.random() < 1 / 8 else "/reports/delta") or ""
database.execute("INSERT INTO events (site, message) VALUES (%s, %s)", [KEY, f"report of {len(report)} bytes"])
database.connection.commit()
print(f"reviewed {len(report)} bytes")
