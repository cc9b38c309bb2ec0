"""Send skewed requests with repeated values. Usage: client.py PROTOCOL HOST:PORT SEED COUNT PAUSE

Keys are Zipf-distributed over 100, there are four values, and a quarter of the requests write.
"""

import base64
import http.client
import json
import random
import socket
import sys
import time

KEY_COUNT = 100
VALUES = ["up", "down", "draining", "maintenance"]

protocol, address, seed, request_count, mean_pause = sys.argv[1:]
host, port = address.rsplit(":", 1)
connection = socket.create_connection((host, int(port)))
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
replies = connection.makefile("rb")
generator = random.Random(int(seed))


def send_redis_request(key, value):
    words = ["SET", key, value] if value else ["GET", key]
    if key.endswith("7"):
        words = ["INCR" if value else "GET", key]
    connection.sendall(("*%d\r\n" % len(words) + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    header = replies.readline()
    if header.startswith(b"$") and header != b"$-1\r\n":
        replies.readline()


def send_device_request(key, value):
    connection.sendall((f"set {key} {value}\n" if value else f"show {key}\n").encode())
    replies.readline()


def send_etcd_request(key, value):
    gateway = http.client.HTTPConnection(address)
    gateway.sock = connection
    method, fields = ("put", {"key": key, "value": value}) if value else ("range", {"key": key})
    gateway.request("POST", f"/v3/kv/{method}", json.dumps({name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}))
    revision = json.load(gateway.getresponse())["header"]["revision"]
    print("%s:%d" % connection.getsockname(), key, method, revision)


send_request = {"redis": send_redis_request, "device": send_device_request, "etcd": send_etcd_request}[protocol]
for rank in generator.choices(range(KEY_COUNT), [1 / (rank + 1) for rank in range(KEY_COUNT)], k=int(request_count)):
    send_request(f"port{rank}", generator.choice(VALUES) if generator.random() < 0.25 else None)
    if float(mean_pause):
        time.sleep(generator.expovariate(1 / float(mean_pause)))
