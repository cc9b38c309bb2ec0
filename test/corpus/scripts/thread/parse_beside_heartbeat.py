# services: store
# Threads that parse and match without any system call, while another one keeps a connection alive.
import concurrent.futures
import random
import re
import threading

import fleet

is_done = threading.Event()
parsed_count = 0


def send_heartbeats():
    while not is_done.wait(0.01):
        print(parsed_count, fleet.get_counters())


def parse_interfaces(line_count):
    global parsed_count
    for port in range(line_count):
        parsed_count += bool(re.match(r"(\S+) is (up|down)", f"Gi0/{port} is up"))
    return parsed_count


heartbeat = threading.Thread(target=send_heartbeats)
heartbeat.start()
with concurrent.futures.ThreadPoolExecutor(3) as executor:
    print(list(executor.map(parse_interfaces, [random.randrange(40_000, 60_000) for _ in range(3)])))
is_done.set()
heartbeat.join()
