#!/usr/bin/python3
"""Publishes the busiest sites, unless another start is doing so."""
import json

from netops import call_api, open_database, open_redis

lock = open_redis().lock("lock:summary", timeout=120)
if lock.acquire(blocking=False):
    database = open_database()
    database.execute("SELECT site, count(*) FROM events GROUP BY site ORDER BY 2 DESC LIMIT 5")
    summary = json.dumps(database.fetchall())
    call_api("PUT", "/summary", summary)
    lock.release()
    print(summary)
