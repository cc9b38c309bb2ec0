"""Send skewed requests with repeated values. Usage: client.py INDEX SCRIPT_COUNT REQUEST_COUNT PROTOCOL HOST:PORT PAUSE

Keys are Zipf-distributed over 100, there are four values, and a quarter of the requests write.
"""

import base64
import http.client
import itertools
import json
import random
import socket
import sys
import time

KEY_COUNT = 100
VALUES = ["up", "down", "draining", "maintenance"]

index, script_count, request_count, protocol, address, mean_pause = sys.argv[1:]
host, port = address.rsplit(":", 1)
connection = socket.socket(type=socket.SOCK_DGRAM if protocol == "snmp" else socket.SOCK_STREAM)
connection.connect((host, int(port)))
if protocol != "snmp":
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
request_ids = itertools.count(1 << 24)
replies = connection.makefile("rb")
generator = random.Random(int(index))


def send_commands(*commands):
    lines = [line for words in commands for line in [f"*{len(words)}", *(f"${len(word)}\r\n{word}" for word in words)]]
    connection.sendall("".join(line + "\r\n" for line in lines).encode())


def read_reply():
    header = replies.readline()
    if header.startswith(b"*"):
        for _ in range(int(header[1:])):
            read_reply()
    elif header.startswith(b"$") and header != b"$-1\r\n":
        replies.readline()


def send_redis_request(key, value):
    words = ["SET", key, value] if value else ["GET", key]
    send_commands(["INCR" if value else "GET", key] if key.endswith("7") else words)
    read_reply()


def send_pipeline(key, value):
    send_commands(["GET", "first"], ["SET", key, value or "none"], ["SET", "first", key])
    for _ in range(3):
        read_reply()


def pass_around_ring(_key, _value):
    """Ask for an element from the previous script, and only then push one to the next."""
    send_commands(["BLPOP", f"queue{index}", "0"])
    with socket.create_connection((host, int(port))) as second:
        second.sendall(f"RPUSH queue{(int(index) + 1) % int(script_count)} {generator.random()}\r\n".encode())
        second.recv(100)
    read_reply()


def send_device_request(key, value):
    connection.sendall((f"set {key} {value}\n" if value else f"show {key}\n").encode())
    replies.readline()


def exchange_http(method, path, body):
    session = http.client.HTTPConnection(address)
    session.sock = connection
    session.request(method, path, body)
    return session.getresponse().read()


def send_http_request(key, value):
    exchange_http("PUT" if value else "GET", f"/{key}", value and json.dumps({"state": value}))


def encode_ber(tag, *parts):
    content = b"".join(parts)
    return bytes([tag, len(content)]) + content


def send_snmp_request(key, value):
    integer, string, null, identifier, sequence, get_request, set_request = 2, 4, 5, 6, 0x30, 0xA0, 0xA3
    name = encode_ber(identifier, bytes([0x2B, 6, 1, 3, 1, int(key.removeprefix("port"))]))
    variable = encode_ber(sequence, name, encode_ber(string, value.encode()) if value else encode_ber(null))
    request_id, zero = encode_ber(integer, next(request_ids).to_bytes(4, "big")), encode_ber(integer, b"\0")
    request = encode_ber(set_request if value else get_request, request_id, zero, zero, encode_ber(sequence, variable))
    connection.send(encode_ber(sequence, encode_ber(integer, b"\1"), encode_ber(string, b"private"), request))
    connection.recv(512)


def send_etcd_request(key, value):
    method, fields = ("put", {"key": key, "value": value}) if value else ("range", {"key": key})
    body = json.dumps({name: base64.b64encode(text.encode()).decode() for name, text in fields.items()})
    revision = json.loads(exchange_http("POST", f"/v3/kv/{method}", body))["header"]["revision"]
    print("%s:%d" % connection.getsockname(), key, method, revision)


send_request = {
    "redis": send_redis_request,
    "pipeline": send_pipeline,
    "ring": pass_around_ring,
    "device": send_device_request,
    "http": send_http_request,
    "snmp": send_snmp_request,
    "etcd": send_etcd_request,
}[protocol]
print(flush=True)
sys.stdin.read()  # ends when every script has connected
for rank in generator.choices(range(KEY_COUNT), [1 / (rank + 1) for rank in range(KEY_COUNT)], k=int(request_count)):
    send_request(f"port{rank}", generator.choice(VALUES) if generator.random() < 0.25 else None)
    if float(mean_pause):
        time.sleep(generator.expovariate(1 / float(mean_pause)))
