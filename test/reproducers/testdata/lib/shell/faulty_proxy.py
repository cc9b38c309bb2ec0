"""Usage: faulty_proxy.py LISTEN_PORT REDIS_PORT REQUEST_NUMBER (drop_request|drop_reply|none)"""
import itertools
import socket
import sys
import threading

listen_port, redis_port, faulty_number = map(int, sys.argv[1:4])
fault, request_numbers = sys.argv[4], itertools.count(1)


def forward_requests(client: socket.socket) -> None:
    with client, socket.create_connection(("127.0.0.1", redis_port)) as server:
        while request := client.recv(65536):
            current_fault = fault if next(request_numbers) == faulty_number else "none"
            if current_fault != "drop_request":
                server.sendall(request)
                reply = server.recv(65536)
                if current_fault != "drop_reply":
                    client.sendall(reply)


listener = socket.create_server(("127.0.0.1", listen_port))
while True:
    threading.Thread(target=forward_requests, args=(listener.accept()[0],), daemon=True).start()
