"""Workloads for measure-going-back.sh and measure-daemon.sh. Arguments: the workload, the path of Redis's socket, and a count."""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time

import redis


def poll_device(client: redis.Redis) -> int:
    key = int(random.paretovariate(0.5)) % 10000
    if random.random() < 0.3:
        client.set(f"device:{key}", json.dumps({"vlan": random.randrange(4096)}))
        return key
    return key + int(json.loads(client.get(f"device:{key}") or "{}").get("vlan", 0))


def run_client(socket_path: str, request_count: int, starts_programs: bool = False) -> None:
    client = redis.Redis(unix_socket_path=socket_path, socket_timeout=30)
    for request in range(request_count):
        result = poll_device(client)
        if request % 1000 == 0:
            print(request, result, flush=True)
            if starts_programs:
                subprocess.run(["/bin/true"], check=True)


def run_family(socket_path: str, request_count: int) -> None:
    """Two children with three threads each, and a parent that also starts programs."""
    for _ in range(2):
        if os.fork() == 0:
            threads = [threading.Thread(target=run_client, args=(socket_path, request_count // 3)) for _ in range(3)]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            os._exit(0)
    run_client(socket_path, request_count, starts_programs=True)
    os.wait()
    os.wait()


def run_daemon(socket_path: str, access_count: int) -> None:
    """Makes access_count mostly trivial accesses, and then 5,000 per second with Redis. SIGUSR1 causes a burst of 250 MiB."""
    client, null, bursts = redis.Redis(unix_socket_path=socket_path, socket_timeout=30), os.open(os.devnull, os.O_WRONLY), []
    signal.signal(signal.SIGUSR1, lambda *_: bursts.append(4000))
    for batch in range(access_count // 1000):
        for _ in range(1000):
            os.write(null, b"x")
        poll_device(client)
        if batch % 20 == 0:
            time.sleep(0.01)
    print("steady", flush=True)
    while True:
        deadline = time.monotonic() + 0.1
        print(time.time(), sum(poll_device(client) for _ in range(100)), flush=True)
        for _ in range(bursts.pop() if bursts else 0):
            os.write(null, bytes(65536))
        time.sleep(max(0, deadline - time.monotonic()))


if __name__ == "__main__":
    {"client": run_client, "family": run_family, "daemon": run_daemon}[sys.argv[1]](sys.argv[2], int(sys.argv[3]))
