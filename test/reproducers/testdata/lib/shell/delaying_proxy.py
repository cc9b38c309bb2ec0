"""Usage: delaying_proxy.py LISTEN_PORT REDIS_PORT DELAY_COUNT

The first request gets no reply, and reaches Redis after DELAY_COUNT further requests."""
import socket
import sys

listen_port, redis_port, delay_count = map(int, sys.argv[1:])
server = socket.create_connection(("127.0.0.1", redis_port))
listener = socket.create_server(("127.0.0.1", listen_port))
requests = []


def forward_request(request: bytes) -> bytes:
    server.sendall(request)
    return server.recv(65536)


while True:
    with listener.accept()[0] as client:
        while received := client.recv(65536):
            requests.append(received)
            if len(requests) > 1:
                client.sendall(forward_request(received))
            if len(requests) == delay_count + 1:
                forward_request(requests[0])
