#!/usr/bin/python3
"""Moves queued tickets to the event log."""
from netops import open_database, open_redis

database = open_database()
for ticket in open_redis().lpop("tickets", 5) or []:
    database.execute("INSERT INTO events (site, message) VALUES (%s, %s) RETURNING id", ticket.split())
    print("closed", ticket, "as event", *database.fetchone())
