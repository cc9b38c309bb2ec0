#!/usr/bin/python3
"""Publishes the configuration of a site whose facts are cached."""
from netops import KEY, call_api, open_redis

cache = open_redis()
if cache.sismember("cached_sites", KEY):
    facts = cache.hgetall(f"inventory:{KEY}")
    call_api("PUT", f"/configs/{KEY}", f"interface {facts['uplink']}\n description {facts['state']}\n")
    print(f"rendered site {KEY}")
