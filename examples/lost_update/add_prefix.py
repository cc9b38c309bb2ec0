"""Add a prefix to a customer's list, once a line on standard input approves it.

Usage: add_prefix.py STORE CUSTOMER PREFIX

Bug: the list that it writes is the one that it read before the approval.
"""

import json
import sys

from configdb import ConfigDatabase, parse_address

store, customer, prefix = sys.argv[1:]
database = ConfigDatabase(*parse_address(store))
prefixes = json.loads(database.get(f"prefixes:{customer}") or "[]")
print("waiting for approval", flush=True)
sys.stdin.readline()
database.set(f"prefixes:{customer}", json.dumps(prefixes + [prefix]))
