"""Random requests with Zipf keys. Prints each request on an audited key, each error, and a checksum of all replies.

Each library is imported at its first use, so that a script loads only what its role needs.
"""
import functools
import os
import random
import socket
import subprocess
import time
import zlib
from typing import Any

AUDITED_RANKS = (1, 40)
KEY_COUNT = 100000
API_URL = f"https://{os.environ['API_HOST']}"
# The text of a request, if it is audited, and its reply.
Exchange = tuple[str | None, object]


def print_line(text: str) -> None:
    os.write(1, (text + "\n").encode())


def list_addresses(variable: str) -> list[tuple[str, int]]:
    return [(host, int(port)) for host, port in (entry.split(":") for entry in os.environ[variable].split(","))]


class Client:
    def __init__(self, label: str) -> None:
        self.label, self.request_count, self.checksum = label, 0, 0
        self.connections: dict[tuple[str, int], socket.socket] = {}
        self.devices = random.sample(list_addresses("DEVICES"), 2)
        self.relays = random.choices(list_addresses("RELAYS"), k=2)

    @functools.cached_property
    def redis(self) -> Any:
        import redis  # type: ignore[import]
        return redis.Redis(os.environ["REDIS_HOST"], decode_responses=True, socket_timeout=30)

    @functools.cached_property
    def database(self) -> Any:
        import psycopg2  # type: ignore[import]
        return psycopg2.connect(host=os.environ["POSTGRES_HOST"], user="postgres")

    @functools.cached_property
    def api(self) -> Any:
        import requests  # type: ignore[import]
        session = requests.Session()
        session.trust_env, session.verify = False, os.environ["API_CERTIFICATE"]
        return session

    @functools.cached_property
    def router(self) -> Any:
        import paramiko  # type: ignore[import]
        transport = paramiko.Transport(random.choice(list_addresses("ROUTERS")))
        transport.start_client()
        transport.auth_none("operator")
        channel = transport.open_session()
        channel.get_pty()
        channel.invoke_shell()
        read_until_prompt(channel)
        return channel

    def exchange_line(self, address: tuple[str, int], line: str) -> str | None:
        try:
            if address not in self.connections:
                self.connections[address] = socket.create_connection(address, 2)
            self.connections[address].sendall(line.encode() + b"\n")
            reply = self.connections[address].recv(4096)
            if not reply:
                raise ConnectionError("end of stream")
            return reply.decode().strip()
        except OSError as error:
            if address in self.connections:
                self.connections.pop(address).close()
            print_line(f"error {self.label} {self.request_count} {address[0]} {error!r}")
            return None

    def execute_sql(self, statement: str, *parameters: object) -> Any:
        cursor = self.database.cursor()
        cursor.execute(statement, parameters)
        return cursor.fetchone() if cursor.description else None

    def request_redis(self, rank: int, value: str) -> Exchange:
        choice = random.random()
        if choice < 0.55:
            return f"GET route:{rank}", self.redis.get(f"route:{rank}")
        if choice < 0.8:
            return f"SET route:{rank} {value}", self.redis.set(f"route:{rank}", value)
        if choice < 0.9:
            return f"INCR counter:{rank}", self.redis.incr(f"counter:{rank}")
        return None, self.redis.hset(f"status:{rank}", "detail", value + os.urandom(100).hex())

    def request_device(self, rank: int, value: str) -> Exchange:
        line = random.choice((f"set port{rank} {value}", f"show port{rank}", "counters"))
        return None, self.exchange_line(random.choice(self.devices), line)

    def request_relay(self, rank: int, value: str) -> Exchange:
        return None, self.exchange_line(random.choice(self.relays), f"claim {rank} {value}")

    def request_router(self, rank: int, value: str) -> Exchange:
        commands = [f"show running-config interface Gi0/{rank}"]
        if random.random() < 0.3:
            commands = ["configure terminal", f"interface Gi0/{rank}", f"description {value}", "end"]
        replies = []
        for command in commands:
            self.router.sendall(command + "\n")
            replies.append(read_until_prompt(self.router))
        return None, replies

    def request_sql(self, rank: int, value: str) -> Exchange:
        request, row = f"SELECT {rank}", self.execute_sql("SELECT version, owner FROM ports WHERE id = %s", rank)
        if random.random() < 0.3:
            statement = "UPDATE ports SET version = version + 1, owner = %s WHERE id = %s RETURNING version"
            request, row = f"UPDATE {rank} {value}", self.execute_sql(statement, value, rank)
        self.database.commit()
        return request, row[0]

    def request_api(self, rank: int, value: str) -> Exchange:
        url = f"{API_URL}/ports/{rank}"
        if random.random() < 0.3:
            return f"PUT /ports/{rank} {value}", self.api.put(url, json={"owner": value}, timeout=30).status_code
        response = self.api.get(url, timeout=30)
        return f"GET /ports/{rank}", response.text if response.ok else response.status_code

    def run_child(self, rank: int, value: str) -> Exchange:
        command = ["redis-cli", "-h", os.environ["REDIS_HOST"], "incr", f"counter:{rank}"]
        return f"INCR counter:{rank}", subprocess.run(command, capture_output=True, text=True).stdout.strip()

    def send_request(self, method_name: str) -> None:
        self.request_count += 1
        rank = int(KEY_COUNT ** random.random())  # Zipf distribution with exponent 1
        request, reply = getattr(self, method_name)(rank, f"{self.label}.{self.request_count}")
        self.checksum = zlib.crc32(repr(reply).encode(), self.checksum)
        if request and rank in AUDITED_RANKS:
            print_line(f"audit {request} -> {reply}")
        if self.request_count % 200 == 0:
            print_line(f"progress {self.label} {self.request_count} {self.checksum:08x} {time.time():.6f}")

    def run_requests(self, weights: dict[str, float], request_rate: float, end_time: float,
                     child_rate: float = 0) -> None:
        """Calls the methods that weights names, in bursts. Children follow a schedule, so a slow host loses none."""
        burst_size = 8
        child_time = time.time() + random.random() / child_rate if child_rate else end_time
        while True:
            now = time.time()
            while child_time < min(now, end_time):
                self.send_request("run_child")
                child_time += random.uniform(0, 2 / child_rate)
            if now >= end_time:
                break
            for method_name in random.choices(list(weights), list(weights.values()), k=burst_size):
                self.send_request(method_name)
            time.sleep(max(0, min(random.uniform(0, 2 * burst_size / request_rate), end_time - time.time())))
        print_line(f"total {self.label} {self.request_count} {self.checksum:08x}")


def read_until_prompt(channel: Any) -> bytes:
    output = b""
    while not output.endswith(b"#"):
        part = channel.recv(4096)
        if not part:
            raise ConnectionError("the router closed the channel")
        output += part
    return output
