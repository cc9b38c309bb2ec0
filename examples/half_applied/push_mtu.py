"""Set the MTU on both ends of a link. Usage: push_mtu.py LINK MTU DEVICE...

Bug: a timeout is treated as "not applied". The device applies the change anyway,
and the other end of the link never gets it.
"""

import socket
import sys

REPLY_TIMEOUT_SECONDS = 0.25

link, mtu, *devices = sys.argv[1:]
for device in devices:
    host, port = device.rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), REPLY_TIMEOUT_SECONDS) as connection:
            connection.sendall(f"set {link}.mtu {mtu}\n".encode())
            reply = connection.makefile().readline().strip()
    except OSError as error:
        sys.exit(f"{device}: {error}; abandoning the change")
    if not reply.startswith("ok"):
        sys.exit(f"{device}: unexpected reply {reply!r}; abandoning the change")
    print(f"{device}: {link} MTU is {mtu}")
