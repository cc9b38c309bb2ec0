#!/usr/bin/python3
"""Caches the counters of four devices, which it asks in threads."""
from concurrent.futures import ThreadPoolExecutor

from netops import KEY, ask_device, open_redis

hosts = [f"10.88.3.{10 + (KEY + offset) % 16}" for offset in range(4)]
with ThreadPoolExecutor(len(hosts)) as executor:
    counters = dict(zip(hosts, executor.map(lambda host: ask_device(host, "counters"), hosts)))
open_redis().hset("counters", mapping=counters)
print(counters)
