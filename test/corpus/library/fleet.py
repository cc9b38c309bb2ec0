"""Helpers that the corpus scripts share."""

import os
import random
import socket
import time


def get_address(variable):
    host, port = os.environ[variable].rsplit(":", 1)
    return host, int(port)


def connect_to(variable, timeout=60):
    return socket.create_connection(get_address(variable), timeout)


def send_line(connection, line):
    connection.sendall(line.encode() + b"\n")
    with connection.makefile() as replies:
        return replies.readline().strip()


def get_counters():
    with connect_to("DEVICE") as connection:
        return send_line(connection, "counters")


def sleep_randomly(maximum_seconds=0.01):
    time.sleep(random.uniform(0, maximum_seconds))


def create_stamp():
    """Return text that depends on the clock and on the random generator."""
    return f"{time.time_ns()}-{random.getrandbits(32):08x}"
