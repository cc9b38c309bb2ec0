"""Connects scripts through a port number in the key-value store."""

import socket

import fleet


def listen_as(name):
    listener = socket.create_server(("127.0.0.1", 0))
    with fleet.connect_to("STORE") as store:
        fleet.send_line(store, f"INCRBY port:{name} {listener.getsockname()[1]}")
    return listener


def connect_to_script(name):
    with fleet.connect_to("STORE") as store:
        while not (port := int(fleet.send_line(store, f"INCRBY port:{name} 0")[1:])):
            fleet.sleep_randomly(0.05)
    return socket.create_connection(("127.0.0.1", port))
