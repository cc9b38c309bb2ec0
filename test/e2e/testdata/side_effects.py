"""Calls one function that changes a file or reaches a socket of the test.

Usage: side_effects.py FUNCTION DIRECTORY UDP_ADDRESS TCP_ADDRESS UNIX_PATH @ABSTRACT_NAME
"""

import mmap
import os
import socket
import subprocess
import sys

side_effect, directory, udp_address, tcp_address, unix_path, abstract_name = sys.argv[1:]
inventory = os.path.join(directory, "inventory")


def do_nothing():
    pass


def create_file():
    os.close(os.open(os.path.join(directory, "created"), os.O_CREAT | os.O_WRONLY))


def overwrite_file():
    with open(inventory, "w") as file:
        file.write("changed")


def delete_file():
    os.unlink(inventory)


def rename_file():
    os.rename(inventory, inventory + ".old")


def change_mode():
    os.chmod(inventory, 0o400)


def write_mapping():
    with open(inventory, "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
        contents[:3] = b"new"


def write_from_child():
    subprocess.run(["sh", "-c", 'echo changed >"$0"', inventory], check=True)


def send_message(family, kind, address):
    with socket.socket(family, kind) as connection:
        connection.connect(address)
        connection.send(b"message")


def connect_tcp():
    send_message(socket.AF_INET, socket.SOCK_STREAM, ("127.0.0.1", int(tcp_address.split(":")[1])))


def connect_unix():
    send_message(socket.AF_UNIX, socket.SOCK_STREAM, unix_path)


def connect_abstract():
    send_message(socket.AF_UNIX, socket.SOCK_STREAM, "\0" + abstract_name[1:])


def send_datagram():
    send_message(socket.AF_INET, socket.SOCK_DGRAM, ("127.0.0.1", int(udp_address.split(":")[1])))


globals()[side_effect]()
