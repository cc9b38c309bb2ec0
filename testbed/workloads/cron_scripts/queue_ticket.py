#!/usr/bin/python3
"""Queues a ticket for a site."""
from netops import JOB, KEY, open_redis

print(open_redis().pipeline().incr("ticket_count").rpush("tickets", f"{KEY} {JOB}").execute())
