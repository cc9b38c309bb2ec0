"""Check that a trunk allows the ordered VLANs. Usage: audit_trunk.py STORE TRUNK VLAN..."""

import sys

from configdb import ConfigDatabase, parse_address

store, trunk, *ordered = sys.argv[1:]
allowed = (ConfigDatabase(*parse_address(store)).get(f"trunk:{trunk}") or "").split()
for vlan in ordered:
    if vlan not in allowed:
        sys.exit(f"{trunk} lacks VLAN {vlan}")
print(f"{trunk} is complete")
