"""Allow a VLAN on a trunk. Usage: add_vlan.py STORE TRUNK VLAN

Bug: nothing locks the list between its GET and its SET. Both jobs of a race succeed.
"""

import sys
import time

from configdb import ConfigDatabase, parse_address

store, trunk, vlan = sys.argv[1:]
database = ConfigDatabase(*parse_address(store))
allowed = (database.get(f"trunk:{trunk}") or "").split()
time.sleep(0.2)  # Render and validate the switch configuration.
allowed.append(vlan)
database.set(f"trunk:{trunk}", " ".join(allowed))
print(f"{trunk} allows VLAN {vlan}")
