"""Random requests on two keys, with one send each. Usage: racer.py STORE NAME"""

import random
import socket
import sys
import time

host, port = sys.argv[1].split(":")
name = sys.argv[2]
store = socket.create_connection((host, int(port)))


def send_command(*arguments):
    store.sendall(f"*{len(arguments)}\r\n".encode() + "".join(f"${len(word)}\r\n{word}\r\n" for word in arguments).encode())
    return store.recv(1000)


send_command("CLIENT", "SETNAME", name)
send_command("INCR", "ready_count")
while send_command("GET", "ready_count") != b"$1\r\n4\r\n":
    time.sleep(0.02)
for index in range(100):
    print(send_command(*random.choice([("GET", "owner"), ("SET", "owner", f"{name}-{index}"), ("INCR", "serial")])))
