"""Sends its PID, then serves lines "WRITE_COUNT SIZE". Usage: remote.py HOST:PORT"""

import os
import socket
import sys
import time
import zlib

host, port = sys.argv[1].split(":")
connection = socket.create_connection((host, int(port)))
connection.sendall(b"%d\n" % os.getpid())
print("started at", time.time_ns(), flush=True)
null_device = os.open(os.devnull, os.O_WRONLY)
checksum = 0
for line in connection.makefile():
    write_count, size = map(int, line.split())
    for _ in range(write_count):
        payload = b"%d" % time.time_ns() + os.urandom(size)
        checksum = zlib.crc32(payload, checksum)
        os.write(null_device, payload)
    connection.sendall(b"done\n")
print("checksum", checksum)
