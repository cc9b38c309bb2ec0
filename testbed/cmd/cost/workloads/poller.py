"""Print the nanoseconds per request of eight unpaced threads."""

import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor


def poll_device(deadline: int) -> int:
    connection = http.client.HTTPConnection(os.environ["DEVICE"].removeprefix("http://"), timeout=5)
    request_count = 0
    while time.monotonic_ns() < deadline:
        connection.request("GET", "/")
        assert json.load(connection.getresponse())["state"] == "up"
        request_count += 1
    return request_count


start = time.monotonic_ns()
with ThreadPoolExecutor(8) as pool:
    total_count = sum(pool.map(poll_device, [start + 10**9] * 8))
print((time.monotonic_ns() - start) // total_count)
