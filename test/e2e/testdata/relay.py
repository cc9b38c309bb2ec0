"""One stage of producer -> relay -> consumer. Usage: relay.py ROLE"""

import sys

import fleet
from discovery import connect_to_script, listen_as

role = sys.argv[1]
if role == "producer":
    with connect_to_script("relay") as relay:
        for _ in range(5):
            relay.sendall(f"{sum(range(2_000_000))} {fleet.create_stamp()}\n".encode())
elif role == "relay":
    with connect_to_script("consumer") as consumer, listen_as("relay").accept()[0] as producer:
        while message := producer.recv(1000):
            consumer.sendall(message)
else:
    for line in listen_as("consumer").accept()[0].makefile():
        print(line, end="", flush=True)
