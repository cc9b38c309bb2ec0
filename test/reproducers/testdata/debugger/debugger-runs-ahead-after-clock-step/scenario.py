"""Stops the debugger before a request, after which the wall clock of the host was set back and another script read its effect. CONTROL=1 omits the step."""
import base64
import json
import os
import re
import socket
import subprocess

import wall_clock
from fleet import Fleet, run_scenario

CLOCK_OFFSET = float(os.environ.get("CLOCK_OFFSET", -60))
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


def check_stop(is_control: bool) -> tuple[bool, str, object]:
    with Fleet() as fleet, socket.create_server(("192.0.2.1", 7000)) as server:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        writer = fleet.start_script("host1", "run", "a-writer", ["/usr/bin/python3", "-S", "-c", WRITER], ["--required"], **pipes)
        reader = fleet.start_script("host1", "run", "b-reader", ["/usr/bin/python3", "-S", "-c", READER], ["--required"], **pipes)
        reader.stdout.readline()
        writer.stdin.write(b"\n")
        connection = server.accept()[0]
        with open(os.path.join(fleet.directory, "served"), "wb") as file:  # The unrecorded server writes a file.
            file.write(connection.recv(99))
        connection.send(b"ok")
        if not is_control:
            wall_clock.set_clock_offset(fleet.processes["host1"].pid, CLOCK_OFFSET)
        wall_clock.wait_for_clock_sample()
        reader.communicate(b"\n")
        writer.communicate(b"\n")
        rows = [json.loads(line) for line in fleet.run_checked("dump", "run", "--json").stdout.splitlines()]
        send, last = find_access(rows, "a-writer", "sendto", b"new-value"), find_access(rows, "a-writer", "write", b"writer done")
        read = find_access(rows, "b-reader", "read", b"new-value")

        def get_reader_position(*accesses: int) -> str:
            moves = [word for access in accesses for word in ("-e", f"goto a-writer:{access}")]
            return re.findall(r"^. b-reader +(.*)", fleet.run_checked("debug", "run", "--batch", *moves, "-e", "ps").stdout, re.MULTILINE)[-1]
        forward, backward = get_reader_position(send), get_reader_position(last, send)
        position = re.search(r"access (\d+)", forward)
        return (bool(position) and int(position[1]) < read, "the reader is before its read of the value when the writer is before the send",
                f"the read is access {read}; after a move forward the reader {forward}, and after a move back it {backward}")


run_scenario(check_stop)
