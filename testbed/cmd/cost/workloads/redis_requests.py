"""Print the nanoseconds per request of unpaced redis-py clients. Usage: redis_requests.py THREAD_COUNT"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis

REQUEST_COUNT = 8000


def send_requests(request_count):
    host, port = os.environ["REDIS"].split(":")
    client = redis.Redis(host, int(port), socket_timeout=5)
    for index in range(request_count // 2):
        key = f"vlan/{os.getpid()}/{id(client)}"
        client.set(key, index)
        assert int(client.get(key)) == index


thread_count = int(sys.argv[1])
start = time.monotonic_ns()
if thread_count == 1:
    send_requests(REQUEST_COUNT)
else:
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(send_requests, [REQUEST_COUNT // thread_count] * thread_count))
print((time.monotonic_ns() - start) / REQUEST_COUNT)
