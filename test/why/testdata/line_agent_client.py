"""Adds a VLAN through a device agent that speaks a line protocol, and waits for a line of input after each request."""

import socket
import sys


def send_request(request):
    agent.write(request + "\n")
    agent.flush()
    reply = agent.readline().strip()
    print(reply, flush=True)
    sys.stdin.readline()
    return reply.removeprefix("VALUE ")


port, vlan = sys.argv[1:]
agent = socket.create_connection(("127.0.0.1", int(port))).makefile("rw")
send_request(f"SET trunk1 {send_request('GET trunk1')},{vlan}")
if vlan not in send_request("GET trunk1").split(","):
    sys.exit(f"VLAN {vlan} is missing")
