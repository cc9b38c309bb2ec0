"""Makes the calls of one script of a generated history. Usage: fault_client.py SOURCE_IP HOST:PORT JSON"""
import base64
import json
import socket
import sys
import time


def receive_reply(connection: socket.socket, size: int, timeout: float) -> None:
    """Receives size bytes, or times out if timeout is not 0."""
    connection.settimeout(timeout or None)
    try:
        reply = connection.recv(max(size, 1), socket.MSG_WAITALL)
    except TimeoutError:
        return
    if timeout or len(reply) != size:
        sys.exit(f"received {reply!r}, expected {'a timeout' if timeout else f'{size} bytes'}")


def run_calls(source_ip: str, address: str, encoded_calls: str) -> None:
    host, port = address.split(":")
    connection = None
    for call in json.loads(encoded_calls):
        time.sleep(call["pause"])
        connection = connection or socket.create_connection((host, int(port)), source_address=(source_ip, 0))
        if call["is_close"]:
            connection.close()
            connection = None
            continue
        if call["request"]:
            connection.sendall(base64.b64decode(call["request"]))
        receive_reply(connection, call["reply_size"], call["timeout"])


run_calls(*sys.argv[1:])
