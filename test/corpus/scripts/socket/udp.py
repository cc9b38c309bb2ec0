# Datagrams from a child, a truncated datagram, a timeout and an ICMP error.
import os
import socket

import fleet

collector = socket.socket(type=socket.SOCK_DGRAM)
collector.bind(("127.0.0.1", 0))
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.connect(collector.getsockname())
if os.fork() == 0:
    for _ in range(4):
        fleet.sleep_randomly(0.003)
        sender.send(fleet.create_stamp().encode())
    os._exit(0)
print([collector.recvfrom(100) for _ in range(3)], collector.recvmsg(5), os.wait())
collector.settimeout(0.01)
try:
    collector.recv(100)
except TimeoutError as error:
    print(error)
collector.connect(collector.getsockname())  # The port stays bound, and no longer matches the sender.
sender.send(b"late")
try:
    sender.recv(100)
except ConnectionRefusedError as error:
    print(error)
