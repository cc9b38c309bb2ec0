"""A workload for other builds of Python: threads, asyncio, a subprocess and OpenSSL."""

import asyncio
import hashlib
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import fleet

with ThreadPoolExecutor(4) as pool:
    print(list(pool.map(lambda _: fleet.get_counters(), range(8))))
print(asyncio.run(asyncio.to_thread(subprocess.check_output, ["date", "+%N"])))
print(hashlib.sha256(ssl.RAND_bytes(1 << 16)).hexdigest(), {object() for _ in range(3)})
