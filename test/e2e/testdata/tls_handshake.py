"""Prints the first message of a TLS handshake, sends it, and prints the start of the reply."""

import os
import socket
import ssl

context = ssl.create_default_context(cafile=os.environ["HTTPS_CA"])
outgoing = ssl.MemoryBIO()
try:
    context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
except ssl.SSLWantReadError:
    client_hello = outgoing.read()
with socket.create_connection(("127.0.0.1", int(os.environ["HTTPS_URL"].rsplit(":", 1)[1]))) as connection:
    connection.sendall(client_hello)
    print(client_hello.hex(), connection.recv(64).hex())
