"""Encrypts requests of one size for several TLS connections, and then sends them in the reverse order."""
import json
import os
import socket
import ssl
import urllib.parse

server = urllib.parse.urlsplit(os.environ["HTTPS_URL"])
context = ssl.create_default_context(cafile=os.environ["HTTPS_CA"])


class Connection:
    def __init__(self):
        self.socket, self.incoming, self.outgoing = socket.create_connection((server.hostname, server.port)), ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.incoming, self.outgoing, server_hostname=server.hostname)

    def complete_call(self, function):
        while True:
            try:
                return function()
            except ssl.SSLWantReadError:
                self.socket.sendall(self.outgoing.read())
                self.incoming.write(self.socket.recv(65536))


connections = [Connection() for _ in range(3)]
for connection in connections:
    connection.complete_call(connection.session.do_handshake)
for index, connection in enumerate(connections):
    connection.session.write(b"GET /devices/%d HTTP/1.1\r\nHost: fleet\r\n\r\n" % index)
for connection in reversed(connections):
    connection.socket.sendall(connection.outgoing.read())
for connection in connections:
    print(json.loads(connection.complete_call(connection.session.read).split(b"\r\n\r\n")[1])["token"])
