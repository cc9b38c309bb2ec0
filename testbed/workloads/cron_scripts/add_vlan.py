#!/usr/bin/python3
"""Allocates a VLAN, creates it on the trunk's device, and adds it to the trunk."""
from netops import DEVICE, JOB, KEY, ask_device, call_api, open_database

database = open_database()
database.execute("SELECT vlans FROM trunks WHERE id = %s", [KEY])
vlans, = database.fetchone()
database.execute("SELECT nextval('vlan_requests_vlan_seq')")
vlan, = database.fetchone()
ask_device(DEVICE, f"set vlan{vlan} active")
call_api("PUT", f"/vlans/{vlan}", f'{{"trunk": {KEY}}}')
database.execute("UPDATE trunks SET vlans = %s WHERE id = %s", [f"{vlans},{vlan}", KEY])
database.execute("INSERT INTO vlan_requests (vlan, trunk, job) VALUES (%s, %s, %s)", [vlan, KEY, JOB])
print(f"added VLAN {vlan} to trunk {KEY}")
