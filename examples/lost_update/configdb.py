"""Minimal client for the configuration database (Redis protocol)."""

import socket


class ConfigDatabase:
    def __init__(self, host, port):
        self.connection = socket.create_connection((host, port), timeout=30)
        self.replies = self.connection.makefile("rb")

    def get(self, key):
        return self.send_command("GET", key)

    def set(self, key, value):
        return self.send_command("SET", key, value)

    def send_command(self, *arguments):
        request = b"*%d\r\n" % len(arguments)
        for argument in map(str.encode, arguments):
            request += b"$%d\r\n%s\r\n" % (len(argument), argument)
        self.connection.sendall(request)
        header = self.replies.readline().rstrip()
        if header == b"$-1":
            return None
        if header.startswith(b"$"):
            return self.replies.read(int(header[1:]) + 2)[:-2].decode()
        if header.startswith(b"+"):
            return header[1:].decode()
        raise ConnectionError(f"{arguments[0]} returned {header!r}")


def parse_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)
