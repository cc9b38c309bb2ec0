"""What the Python jobs share. Each job takes one key, and JOB_ID names its start."""
import os
import socket
import sys
from typing import Any

KEY = int(sys.argv[1])
JOB = os.environ["JOB_ID"]
DEVICE = f"10.88.3.{10 + KEY % 16}"
ROUTER = f"10.88.3.{40 + KEY % 8}"


def open_database(autocommit: bool = True) -> Any:
    import psycopg2  # type: ignore[import]
    connection = psycopg2.connect(host="10.88.3.1", user="postgres")
    connection.autocommit = autocommit
    return connection.cursor()


def open_redis() -> Any:
    import redis  # type: ignore[import]
    return redis.Redis("10.88.3.2", decode_responses=True, socket_timeout=30)


def call_api(method: str, path: str, body: str | None = None) -> str | None:
    """Returns None for the status 404."""
    import http.client
    import ssl
    context = ssl.create_default_context(cafile=os.environ["API_CERTIFICATE"])
    connection = http.client.HTTPSConnection("10.88.3.3", timeout=30, context=context)
    connection.request(method, path, body)
    response = connection.getresponse()
    return None if response.status == 404 else response.read().decode()


def ask_device(host: str, line: str) -> str:
    """Retries after a reset or a timeout."""
    for _ in range(4):
        try:
            with socket.create_connection((host, 830), 2) as connection:
                connection.sendall(line.encode() + b"\n")
                if reply := connection.recv(4096):
                    return reply.decode().strip()
        except OSError as error:
            print(f"{host}: {error}", file=sys.stderr)
    sys.exit(f"{host} does not answer")
