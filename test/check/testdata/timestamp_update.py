"""Lost update of a counter in Redis. The false fix holds its lock for longer than the age at which others reject it."""

import fcntl
import os
import socket
import sys
import time

VARIANT = "bug"
MAX_LOCK_AGE = 30
connection = socket.create_connection(("127.0.0.1", int(os.environ["PORT"])))


def send_command(*words):
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    return connection.recv(4096).decode().split()[-1]


if VARIANT != "bug":
    lock_time = send_command("GET", "lock_time")
    if lock_time != "$-1" and time.time() - float(lock_time) > MAX_LOCK_AGE:
        sys.exit("the lock is stale")
    if VARIANT == "long_polled_lock":
        while send_command("SET", "lock", "held", "NX") != "+OK":
            time.sleep(10)
    else:
        lock_file = open("lock", "a")
        fcntl.flock(lock_file, fcntl.LOCK_EX)
    send_command("SET", "lock_time", str(time.time()))
count = int(send_command("GET", "count"))
time.sleep(0.5 if VARIANT == "bug" else MAX_LOCK_AGE + 10)
send_command("SET", "count", str(count + 1))
if VARIANT != "bug":
    send_command("DEL", "lock_time")
if VARIANT == "long_polled_lock":
    send_command("DEL", "lock")
