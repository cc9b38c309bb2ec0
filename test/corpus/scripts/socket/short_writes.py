# A non-blocking sender fills a small socket buffer: short writes and EAGAIN.
import os
import select
import socket
import zlib

import fleet

listener = socket.create_server(("127.0.0.1", 0))
if os.fork() == 0:
    connection, checksum = listener.accept()[0], 0
    while chunk := connection.recv(100_000):
        checksum = zlib.crc32(chunk, checksum)
        fleet.sleep_randomly(0.001)
    os._exit(checksum % 100)

with socket.create_connection(listener.getsockname()) as connection:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
    connection.setblocking(False)
    image, byte_counts = memoryview(os.urandom(600_000)), []
    while image:
        try:
            byte_counts.append(connection.send(image))
            image = image[byte_counts[-1]:]
        except BlockingIOError:
            byte_counts.append(None)
            select.select([], [connection], [])
print(byte_counts, os.wait(), fleet.create_stamp())
