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
# The text of a request, if it is audited, and its reply.
Exchange = tuple[str | None, object]


def print_line(text: str) -> None:
    os.write(1, (text + "\n").encode())


class Client:
    def __init__(self, label: str) -> None:
        self.label, self.request_count, self.checksum = label, 0, 0
        self.connections: dict[tuple[str, int], socket.socket] = {}
        self.device_indexes = random.sample(range(16), 2)
        self.relay_indexes = [random.randrange(int(os.environ["HOST_COUNT"])) for _ in range(2)]

    @functools.cached_property
    def redis(self) -> Any:
        import redis  # type: ignore[import]
        return redis.Redis("10.88.3.2", decode_responses=True, socket_timeout=30)

    @functools.cached_property
    def database(self) -> Any:
        import psycopg2  # type: ignore[import]
        return psycopg2.connect(host="10.88.3.1", user="postgres")

    @functools.cached_property
    def api(self) -> Any:
        import requests  # type: ignore[import]
        session = requests.Session()
        session.trust_env, session.verify = False, os.environ["API_CERTIFICATE"]
        return session

    @functools.cached_property
    def router(self) -> Any:
        import paramiko  # type: ignore[import]
        transport = paramiko.Transport((f"10.88.3.{40 + random.randrange(8)}", 22))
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
        return None, self.exchange_line((f"10.88.3.{10 + random.choice(self.device_indexes)}", 830), line)

    def request_relay(self, rank: int, value: str) -> Exchange:
        address = (f"10.88.2.{1 + random.choice(self.relay_indexes)}", 9000)
        return None, self.exchange_line(address, f"claim {rank} {value}")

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
        url = f"https://10.88.3.3/ports/{rank}"
        if random.random() < 0.3:
            return f"PUT /ports/{rank} {value}", self.api.put(url, json={"owner": value}, timeout=30).status_code
        response = self.api.get(url, timeout=30)
        return f"GET /ports/{rank}", response.text if response.ok else response.status_code

    def run_child(self, rank: int, value: str) -> Exchange:
        command = ["redis-cli", "-h", "10.88.3.2", "incr", f"counter:{rank}"]
        return f"INCR counter:{rank}", subprocess.run(command, capture_output=True, text=True).stdout.strip()

    def run_requests(self, weights: dict[str, float], request_rate: float, end_time: float) -> None:
        """Calls the methods that weights names, in bursts."""
        burst_size = 8
        while time.time() < end_time:
            for method_name in random.choices(list(weights), list(weights.values()), k=burst_size):
                self.request_count += 1
                rank = int(KEY_COUNT ** random.random())  # Zipf distribution with exponent 1
                request, reply = getattr(self, method_name)(rank, f"{self.label}.{self.request_count}")
                self.checksum = zlib.crc32(repr(reply).encode(), self.checksum)
                if request and rank in AUDITED_RANKS:
                    print_line(f"audit {request} -> {reply}")
                if self.request_count % 200 == 0:
                    print_line(f"progress {self.label} {self.request_count} {self.checksum:08x} {time.time():.6f}")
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
