"""Lost update of a counter in Redis, through a client that measures its timeout by the wall clock, as paramiko does."""

import os
import queue
import socket
import sys
import threading
import time

VARIANT = "bug"
TIMEOUT = 30
connection = socket.create_connection(("127.0.0.1", int(os.environ["PORT"])))
replies = queue.Queue()


def receive_replies():
    while reply := connection.recv(4096):
        replies.put(reply.decode().split()[-1])


def send_command(*words):
    start_time = time.time()
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    reply = replies.get(timeout=TIMEOUT)
    if time.time() - start_time > TIMEOUT:
        if VARIANT != "lock_with_rollback":
            sys.exit("the request timed out")
        send_command("DECR", "count")
    return reply


threading.Thread(target=receive_replies, daemon=True).start()
deadline = time.monotonic() + (600 if VARIANT == "lock_or_continue" else float("inf"))
while VARIANT != "bug" and send_command("SET", "lock", "held", "NX") != "+OK" and time.monotonic() < deadline:
    time.sleep(0.05)
while VARIANT == "two_locks" and send_command("SET", "inner", "held", "NX") != "+OK":
    time.sleep(0.05)
count = int(send_command("GET", "count"))
time.sleep(0.5)
send_command("SET", "count", str(count + 1))
if VARIANT != "bug":
    send_command("DEL", "lock")
if VARIANT == "two_locks":
    send_command("DEL", "inner")
