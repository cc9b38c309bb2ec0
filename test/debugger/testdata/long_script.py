"""One script of a large run. Usage: long_script.py PORT INDEX REQUEST_COUNT

It reads and writes keys with a skewed distribution. At the end, script 2 overwrites
script 1's update of vlan/12, and script 0 fails its audit.
"""

import random
import socket
import sys
import time

port, index, request_count = map(int, sys.argv[1:])
connection = socket.create_connection(("127.0.0.1", port))


def send_command(*words):
    request = "*%d\r\n" % len(words) + "".join("$%d\r\n%s\r\n" % (len(word), word) for word in words)
    connection.sendall(request.encode())
    return connection.recv(4096).split(b"\r\n")[1].decode()


def wait_for_turn(turn):
    while send_command("GET", "turn") != turn:
        time.sleep(0.2)


for number in range(request_count):
    key = "port/%d" % int(10000 ** random.random())
    if random.random() < 0.2:
        send_command("SET", key, "state-%d-%d" % (index, number))
    else:
        send_command("GET", key)

if index == 2:
    table = send_command("GET", "vlan/12")
    send_command("SET", "turn", "first")
    wait_for_turn("second")
    send_command("SET", "vlan/12", table + "globex")
    send_command("SET", "turn", "audit")
elif index == 1:
    wait_for_turn("first")
    table = send_command("GET", "vlan/12")
    send_command("SET", "vlan/12", table + "acme")
    send_command("SET", "turn", "second")
elif index == 0:
    wait_for_turn("audit")
    sys.exit("audit failed: vlan/12 is " + send_command("GET", "vlan/12"))
