"""Use Redis, a log, temporary files and child processes for some seconds.

Usage: long_client.py INDEX SCRIPT_COUNT REQUEST_COUNT HOST:PORT DIRECTORY SECONDS
"""

import logging
import os
import random
import subprocess
import sys
import threading
import time

import redis

index, _, _, address, directory, duration_s = sys.argv[1:]
host, port = address.rsplit(":", 1)
store = redis.Redis(host, int(port))
logging.basicConfig(filename=f"{directory}/shared.log", level=logging.INFO)


def send_requests(generator: random.Random, end_time: float) -> None:
    while time.monotonic() < end_time:
        key = generator.randrange(1 + generator.randrange(30))
        generator.choice([
            lambda: store.get(f"state:{key}"),
            lambda: store.get(f"state:{key}"),
            lambda: store.set(f"state:{key}", generator.choice(["up", "down", os.urandom(8).hex()])),
            lambda: store.incr(f"count:{key}"),
            lambda: store.hset(f"device:{key}", f"field{key % 3}", generator.random()),
            lambda: store.hget(f"device:{key}", f"field{key % 3}"),
            lambda: store.set(f"lock:{key}", index, nx=True, px=50),
            lambda: store.rpush("jobs", os.urandom(8).hex()),
            lambda: store.lpop("jobs"),
        ])()
        time.sleep(0.01)


store.ping()
print("connected", flush=True)
sys.stdin.read()
end = time.monotonic() + float(duration_s)
thread = threading.Thread(target=send_requests, args=(random.Random(int(index)), end))
thread.start()
while time.monotonic() < end:
    logging.info("%s", subprocess.run(["echo", index], capture_output=True, check=True).stdout)
    with open(f"{directory}/{index}.partial", "w") as partial:
        partial.write(index)
    os.rename(f"{directory}/{index}.partial", f"{directory}/status")
    with open(f"{directory}/status") as status:
        status.read()
    time.sleep(0.5)
thread.join()
