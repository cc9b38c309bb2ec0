"""Assign one tenant to each allocator, then audit the VLAN table.

Usage: rollout.py STORE CHANGE TENANT...
"""

import json
import socket
import sys

from configdb import ConfigDatabase, parse_address

store, change, *tenants = sys.argv[1:]
database = ConfigDatabase(*parse_address(store))

# Listen on the interface that reaches the database, and register the address there.
listener = socket.create_server((database.connection.getsockname()[0], 0))
listener.settimeout(60)
database.set(f"rollout:{change}", "%s:%d" % listener.getsockname())

allocators = {tenant: listener.accept()[0] for tenant in tenants}
for tenant, allocator in allocators.items():
    allocator.sendall(f"{tenant}\n".encode())
expected = {tenant: int(allocator.makefile().readline()) for tenant, allocator in allocators.items()}

table = json.loads(database.get(f"vlans:{change}"))
if table != expected:
    sys.exit(f"audit failed: allocators reported {expected}, but the database holds {table}")
print(f"audit passed: {table}")
