"""Print the nanoseconds per request of unpaced redis-py clients. Usage: redis_requests.py THREAD_COUNT"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis

REQUEST_COUNT = 2000


def connect_client():
    host, port = os.environ["REDIS"].split(":")
    return redis.Redis(host, int(port), socket_timeout=5)


def send_requests(client, request_count):
    for index in range(request_count // 2):
        key = f"vlan/{os.getpid()}/{id(client)}"
        client.set(key, index)
        assert int(client.get(key)) == index


thread_count = int(sys.argv[1])
if thread_count == 1:
    # Where the scheduler puts the two processes changes the rate by more than recording does.
    single_client = connect_client()
    processors = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(single_client.info("server")["process_id"], processors[:1])
    os.sched_setaffinity(0, processors[-1:])
    start = time.monotonic_ns()
    send_requests(single_client, REQUEST_COUNT)
else:
    start = time.monotonic_ns()
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(lambda _: send_requests(connect_client(), REQUEST_COUNT // thread_count), range(thread_count)))
print((time.monotonic_ns() - start) / REQUEST_COUNT)
