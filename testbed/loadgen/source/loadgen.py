"""The load of loadgen.c in Python, with the same arguments. Its output ends with its user CPU time.

On several hosts, LOAD_STORE_HOST is the address of the stores. Scripts with equal LOAD_GROUP form one ring.
"""

import bisect
import itertools
import os
import random
import socket
import sys
import time
import zlib

(index, process_count, request_count, key_count, request_interval_ns, _,
 peer_interval, coordinator_port, store_port, lease_request, _) = map(int, sys.argv[1:])
store_host, group = os.environ.get("LOAD_STORE_HOST", "127.0.0.1"), os.environ.get("LOAD_GROUP", "")
reply_checksum = 0


def connect_to_port(port, host=store_host):
    connection = socket.create_connection((host, port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def send_command(connection, *words):
    """Return the text of the reply, or None for a null reply."""
    global reply_checksum
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    reply = b""
    while reply.count(b"\r\n") < (2 if reply[:1] == b"$" and reply[1:2] != b"-" else 1):
        reply += connection.recv(256) or sys.exit("the store closed the connection")
    reply_checksum = zlib.crc32(reply, reply_checksum)
    lines = reply.decode().split("\r\n")
    if reply[:1] == b"$":
        return None if lines[0] == "$-1" else lines[1]
    return lines[0][1:]


def wait_until_at_least(key, minimum):
    while (value := int(send_command(coordinator, "GET", key) or 0)) < minimum:
        time.sleep(0.02)
    return value


def format_value(key_index, nonce):
    return f"{nonce:016x} mtu=9000 state=up check={hash((nonce, key_index)) % 2**64:016x}"


def send_request(key_index):
    """Return whether the request was an increment."""
    fraction = random.random()
    if fraction < 0.1:
        return int(send_command(store, "INCR", f"counter:{key_index}")) > 0
    if fraction < 0.3:
        assert send_command(store, "SET", f"config:{key_index}", format_value(key_index, random.getrandbits(60))) == "OK"
    elif value := send_command(store, "GET", f"config:{key_index}"):
        assert value == format_value(key_index, int(value[:16], 16)), value
    return False


weights = list(itertools.accumulate(1 / (key + 1) for key in range(key_count)))
coordinator, store = connect_to_port(coordinator_port), connect_to_port(store_port)
if peer_interval:
    listener = socket.create_server((coordinator.getsockname()[0], 0))
    send_command(coordinator, "SET", f"{group}host:{index}", listener.getsockname()[0])
    send_command(coordinator, "SET", f"{group}port:{index}", str(listener.getsockname()[1]))
    next_port = wait_until_at_least(f"{group}port:{(index + 1) % process_count}", 1)
    next_script = connect_to_port(next_port, send_command(coordinator, "GET", f"{group}host:{(index + 1) % process_count}"))
    previous_script, _ = listener.accept()
send_command(coordinator, "INCR", f"{group}ready_count")
wait_until_at_least(f"{group}ready_count", process_count)

start_ns, increment_count, received_count = time.monotonic_ns(), 0, 0
for request in range(1, request_count + 1):
    increment_count += send_request(bisect.bisect_left(weights, random.random() * weights[-1]))
    if peer_interval and request % peer_interval == 0:
        next_script.sendall(b"m")
        try:
            received_count += len(previous_script.recv(256, socket.MSG_DONTWAIT))
        except BlockingIOError:
            pass
    if index == 1 and request == lease_request:
        send_command(coordinator, "SET", "lease", "1")
    if request_interval_ns:
        time.sleep(max(0, start_ns + request * request_interval_ns - time.monotonic_ns()) / 1e9)
end_ns = time.monotonic_ns()
if peer_interval:
    next_script.close()
    while messages := previous_script.recv(256):
        received_count += len(messages)
    assert received_count == request_count // peer_interval, received_count
print(end_ns - start_ns, increment_count, f"{reply_checksum:016x}", os.times().user)
if index == 0 and lease_request:
    sys.exit(f"script {wait_until_at_least('lease', 1)} took the lease")
