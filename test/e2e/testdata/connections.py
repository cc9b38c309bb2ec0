"""Two requests on one connection, two connections on one descriptor, and a fresh UUID."""

import uuid

import fleet

with fleet.connect_to("DEVICE") as connection:
    print([fleet.send_line(connection, f"set kept-alive {index}") for index in range(2)])
    print(fleet.send_line(connection, f"set boundary {uuid.uuid4()}"))
for index in range(2):
    with fleet.connect_to("DEVICE") as connection:
        print(connection.fileno(), connection.getsockname(), fleet.send_line(connection, f"set reopened {index}"))
