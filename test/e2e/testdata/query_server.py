"""A server that queries a device for each of two clients. Usage: query_server.py ROLE MODE

MODE "overlapping" has both queries outstanding at once. MODE "late" answers each
client first, and reads the reply to its query afterwards.
"""

import select
import sys

import fleet
from discovery import connect_to_script, listen_as

role, mode = sys.argv[1:]
if role != "server":
    print(fleet.send_line(connect_to_script(mode), role))
    sys.exit()

listener = listen_as(mode)
clients_by_query = {}
for _ in range(2):
    client = listener.accept()[0]
    clients_by_query[fleet.connect_to("DEVICE")] = client, client.recv(100)
for query, (client, _) in clients_by_query.items():
    query.sendall(b"counters\n")
    if mode == "late":
        client.sendall(b"accepted\n")
while clients_by_query:
    for query in select.select(clients_by_query, [], [])[0]:
        client, name = clients_by_query.pop(query)
        reply = query.recv(100)
        print(name, reply)
        if mode == "overlapping":
            client.sendall(reply)
