"""Continues the debugger to a request of a host with a slow uplink. Only an uninvolved third host has a wrong wall clock. CONTROL=1 has none."""
import base64
import json
import os
import queue
import re
import socket
import subprocess
import threading
import time

import wall_clock
from fleet import Fleet, run_scenario

UPLINK_DELAYS = {"host1": 0.003, "host2": float(os.environ.get("UPLINK_DELAY", 0.2))}
CLOCK_OFFSET = float(os.environ.get("CLOCK_OFFSET", -0.1))
IS_THIRD_HOST_CONCURRENT = os.environ.get("CONCURRENT_THIRD_HOST") == "1"
WRITER = """
import socket, sys, time
sys.stdin.readline()
time.sleep(0.5)
connection = socket.socket()
connection.connect(("192.0.2.1", 7000))
connection.send(b"new-value")
connection.recv(2)
sys.stdin.readline()
time.sleep(0.5)
print("writer done")
"""
READER = """
import os, time
print("started", flush=True)
os.read(0, 1)
time.sleep(0.005)
print(os.read(os.open("served", os.O_RDONLY), 99), flush=True)
"""


def copy_stream(source: socket.socket, destination: socket.socket, delay: float) -> None:
    chunks = queue.Queue()

    def send_chunks() -> None:
        while True:
            due_time, chunk = chunks.get()
            time.sleep(max(due_time - time.monotonic(), 0))
            if not chunk:
                return destination.close()
            destination.sendall(chunk)
    threading.Thread(target=send_chunks, daemon=True).start()
    while chunk := source.recv(1 << 20):
        chunks.put((time.monotonic() + delay, chunk))
    chunks.put((0, b""))


def serve_proxy(listener: socket.socket, port: int, delay: float) -> None:
    while True:
        client = listener.accept()[0]
        try:
            store = socket.create_connection(("127.0.0.1", port))
        except OSError:
            client.close()
            continue
        for source, destination, direction_delay in ((client, store, delay), (store, client, 0)):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_stream, args=(source, destination, direction_delay), daemon=True).start()


class SlowUplinkFleet(Fleet):
    """Each host in UPLINK_DELAYS reaches each store through a proxy that delays only the direction towards the store."""

    def write_configuration(self, name: str, extra_store_settings: str = "") -> None:
        ports = dict(self.ports)
        for store in self.stores if name in UPLINK_DELAYS else ():
            listener = socket.create_server(("127.0.0.1", 0))
            threading.Thread(target=serve_proxy, args=(listener, ports[store], UPLINK_DELAYS[name]), daemon=True).start()
            self.ports[store] = listener.getsockname()[1]
        super().write_configuration(name, extra_store_settings)
        self.ports = ports


def find_access(rows: list[dict], process: str, call: str, payload: bytes) -> int:
    return next(row["access"] for row in rows if (row["process"], row.get("call")) == (process, call) and base64.b64decode(row["payload"]).startswith(payload))


def check_breakpoint(is_control: bool) -> tuple[bool, str, object]:
    threading.excepthook = lambda _: None
    with SlowUplinkFleet(agent_count=3, use_namespaces=True) as fleet, socket.create_server(("192.0.2.1", 7000)) as server:
        if not is_control:
            wall_clock.set_clock_offset(fleet.processes["host3"].pid, CLOCK_OFFSET)
        wall_clock.wait_for_clock_sample()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        fleet.start_script("host1", "run", "0-first", ["true"]).wait()
        if IS_THIRD_HOST_CONCURRENT:
            other = fleet.start_script("host3", "run", "c-other", ["sh", "-c", "echo started; read -r line"], ["--required"], **pipes)
            other.stdout.readline()
        else:
            fleet.start_script("host3", "run", "c-other", ["true"]).wait()
        writer = fleet.start_script("host2", "run", "a-writer", ["/usr/bin/python3", "-S", "-c", WRITER], ["--required"], **pipes)
        reader = fleet.start_script("host1", "run", "b-reader", ["/usr/bin/python3", "-S", "-c", READER], ["--required"], **pipes)
        reader.stdout.readline()
        writer.stdin.write(b"\n")
        connection = server.accept()[0]
        with open(os.path.join(fleet.directory, "served"), "wb") as file:  # The unrecorded server writes a file that both hosts mount.
            file.write(connection.recv(99))
        connection.send(b"ok")
        reader.communicate(b"\n")
        writer.communicate(b"\n")
        if IS_THIRD_HOST_CONCURRENT:
            other.communicate(b"\n")
        rows = [json.loads(line) for line in fleet.run_checked("dump", "run", "--json").stdout.splitlines()]
        read = find_access(rows, "b-reader", "read", b"new-value")
        output = fleet.run_checked("debug", "run", "--batch", "-e", "break call sendto", "-e", "continue", "-e", "ps").stdout
        states = dict(re.findall(r"^. (a-writer|b-reader) +(.*)", output, re.MULTILINE))
        position = re.search(r"access (\d+)", states["b-reader"])
        return (bool(position) and int(position[1]) < read, "the reader is before its read of the value when the writer is before the send",
                f"the read is access {read}; the writer {states['a-writer']}, and the reader {states['b-reader']}")


run_scenario(check_breakpoint)
