"""Allocate a VLAN for one tenant. Usage: allocate_vlan.py STORE CHANGE

Bug: nothing locks the table between its GET and its SET, so two allocators can
choose the same VLAN, and the later SET discards the earlier one.
"""

import json
import random
import socket
import sys
import time

from configdb import ConfigDatabase, parse_address

FIRST_VLAN = 100


def connect_to_rollout(database, change):
    for _ in range(3000):
        if address := database.get(f"rollout:{change}"):
            return socket.create_connection(parse_address(address), timeout=30)
        time.sleep(0.02)
    sys.exit(f"no rollout is registered for {change}")


def allocate_vlan(database, change, tenant):
    table = json.loads(database.get(f"vlans:{change}") or "{}")
    vlan = max(table.values(), default=FIRST_VLAN - 1) + 1
    time.sleep(0.005)  # Render and validate the switch configuration.
    table[tenant] = vlan
    database.set(f"vlans:{change}", json.dumps(table))
    return vlan


def serve_rollout(database, change):
    with connect_to_rollout(database, change) as rollout:
        tenant = rollout.makefile().readline().strip()
        time.sleep(random.uniform(0, 0.06))  # Spread the load on the database.
        vlan = allocate_vlan(database, change, tenant)
        print(f"allocated VLAN {vlan} to {tenant}", flush=True)
        rollout.sendall(f"{vlan}\n".encode())


if __name__ == "__main__":
    serve_rollout(ConfigDatabase(*parse_address(sys.argv[1])), sys.argv[2])
