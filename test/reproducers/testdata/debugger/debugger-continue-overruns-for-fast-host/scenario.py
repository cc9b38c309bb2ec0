"""Continues the debugger to a request of a script on a host with a fast wall clock, whose effect another host has read. CONTROL=1 has equal clocks."""
import base64
import json
import os
import re
import socket
import subprocess

import wall_clock
from fleet import Fleet, run_scenario

CLOCK_OFFSET = float(os.environ.get("CLOCK_OFFSET", 5))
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
time.sleep(0.5)
print(os.read(os.open("served", os.O_RDONLY), 99), flush=True)
"""


def find_access(rows: list[dict], process: str, call: str, payload: bytes) -> int:
    return next(row["access"] for row in rows if (row["process"], row.get("call")) == (process, call) and base64.b64decode(row["payload"]).startswith(payload))


def check_breakpoint(is_control: bool) -> tuple[bool, str, object]:
    with Fleet(agent_count=2, use_namespaces=True) as fleet, socket.create_server(("192.0.2.1", 7000)) as server:
        if not is_control:
            wall_clock.set_clock_offset(fleet.processes["host2"].pid, CLOCK_OFFSET)
        wall_clock.wait_for_clock_sample()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        fleet.start_script("host1", "run", "0-first", ["true"]).wait()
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
        rows = [json.loads(line) for line in fleet.run_checked("dump", "run", "--json").stdout.splitlines()]
        read = find_access(rows, "b-reader", "read", b"new-value")
        output = fleet.run_checked("debug", "run", "--batch", "-e", "break call sendto", "-e", "continue", "-e", "ps").stdout
        states = dict(re.findall(r"^. (a-writer|b-reader) +(.*)", output, re.MULTILINE))
        position = re.search(r"access (\d+)", states["b-reader"])
        return (bool(position) and int(position[1]) < read, "the reader is before its read of the value when the writer is before the send",
                f"the read is access {read}; the writer {states['a-writer']}, and the reader {states['b-reader']}")


run_scenario(check_breakpoint)
