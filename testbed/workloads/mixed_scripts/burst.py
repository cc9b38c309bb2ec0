"""Usage: burst.py NAME END_TIME ACCESS_RATE KEY_COUNT. Makes ACCESS_RATE accesses per second on shared hot keys.

Each batch of requests goes to one of the Redis servers in SHARDS. The keys of each have a Zipf distribution.
"""
import random
import socket
import sys
import time
import zlib

from job_client import list_addresses, print_line

name, end_time, access_rate, key_count = sys.argv[1], float(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4])
# A receive takes about one reply, so a request is about two accesses.
BATCH_SIZE, RECEIVE_SIZE = 16, 16


def encode_request(request_count: int) -> bytes:
    rank, choice = int(key_count ** random.random()), random.random()
    words = (["GET", f"hot:{rank}"] if choice < 0.55 else ["INCR", f"hits:{rank}"] if choice < 0.7
             else ["SET", f"hot:{rank}", f"{name}.{request_count}"])
    return (f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode()


def exchange_batch(connection: socket.socket, request_count: int) -> tuple[bytes, int]:
    """Returns the replies and the number of accesses. A reply has two lines if it has a value, and otherwise one."""
    for index in range(BATCH_SIZE):
        connection.send(encode_request(request_count + index))
    replies, access_count = b"", BATCH_SIZE
    while replies.count(b"\n") - replies.count(b"$") + replies.count(b"$-") < BATCH_SIZE:
        if not (part := connection.recv(RECEIVE_SIZE)):
            raise ConnectionError("the server closed the connection")
        replies, access_count = replies + part, access_count + 1
    return replies, access_count


def run_batches() -> None:
    connections = [socket.create_connection(address) for address in list_addresses("SHARDS")]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    request_count, checksum, next_time = 0, 0, time.time()
    while (now := time.time()) < end_time:
        time.sleep(max(0, next_time - now))
        replies, access_count = exchange_batch(random.choice(connections), request_count)
        request_count, checksum = request_count + BATCH_SIZE, zlib.crc32(replies, checksum)
        next_time = max(next_time, now - 1) + (access_count + 1) / access_rate
        if request_count % (1024 * BATCH_SIZE) == 0:
            print_line(f"progress {name} {request_count} {checksum:08x} {now:.6f}")
    print_line(f"total {name} {request_count} {checksum:08x}")


run_batches()
