#!/usr/bin/python3
"""Compares a router's interface with its published configuration."""
import difflib
import subprocess

from netops import KEY, ROUTER, call_api

command = ["ssh", "-nq", "-F", "none", "-o", "StrictHostKeyChecking=no", "-o", "UserKnownHostsFile=/dev/null", ROUTER]
actual = subprocess.check_output([*command, f"show running-config interface Gi0/{KEY}"], text=True)
expected = call_api("GET", f"/configs/{KEY}") or ""
print(f"Gi0/{KEY} is {difflib.SequenceMatcher(None, expected, actual).ratio():.0%} compliant")
