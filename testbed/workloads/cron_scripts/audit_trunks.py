#!/usr/bin/python3
"""Checks once that each requested VLAN is on its trunk."""
import os
import sys

from netops import open_database

database = open_database()
database.execute("UPDATE vlan_requests SET is_audited = true WHERE NOT is_audited AND created < now() - %s::interval"
                 " RETURNING vlan, trunk", [os.environ["AUDIT_DELAY"]])
for vlan, trunk in database.fetchall():
    database.execute("SELECT vlans FROM trunks WHERE id = %s", [trunk])
    if str(vlan) not in database.fetchone()[0].split(","):
        sys.exit(f"VLAN {vlan} is missing from trunk {trunk}")
