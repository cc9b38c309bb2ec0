#!/usr/bin/python3
"""Compares the MTUs of a link's two ends."""
import sys

from netops import KEY, ask_device

near, far = (ask_device(f"10.88.3.{10 + number % 16}", f"show mtu{KEY}") for number in (KEY, KEY + 1))
if near != far:
    sys.exit(f"MTU mismatch on link {KEY}: {near}, {far}")
print(f"link {KEY}: {near}")
