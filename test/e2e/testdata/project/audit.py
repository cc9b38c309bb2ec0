"""Prints facts about the host, and the counters of each device in inventory.txt."""

import os
import socket

import fleet
from inventory import load_inventory

print(socket.gethostname(), os.getuid(), os.getpid(), os.getcwd(), os.sched_getaffinity(0))
for name in load_inventory("inventory.txt"):
    print(name, fleet.get_counters())
