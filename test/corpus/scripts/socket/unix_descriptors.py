# services: store
# A Unix socket with peer credentials, and a TCP connection passed over it.
import os
import socket

import fleet

listener = socket.socket(socket.AF_UNIX)
listener.bind("broker.sock")
listener.listen()
if os.fork() == 0:
    with socket.socket(socket.AF_UNIX) as client, fleet.connect_to("DEVICE") as device:
        client.connect("broker.sock")
        socket.send_fds(client, [fleet.create_stamp().encode()], [device.fileno()])
    os._exit(0)
peer = listener.accept()[0]
message, descriptors, _, _ = socket.recv_fds(peer, 100, 1)
print(message, peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12).hex())
with socket.socket(fileno=descriptors[0]) as device:
    device.settimeout(60)
    print(fleet.send_line(device, "counters"), os.wait())
