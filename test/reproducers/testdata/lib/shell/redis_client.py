"""Usage: redis_client.py PORT 'COMMAND;COMMAND;...'. It reconnects after a timeout of 3 s."""
import socket
import sys

connection = None
for command in sys.argv[2].split(";"):
    connection = connection or socket.create_connection(("127.0.0.1", int(sys.argv[1])), timeout=3)
    words = command.encode().split()
    connection.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))
    try:
        print(command, "->", connection.recv(65536))
    except TimeoutError:
        print(command, "-> timeout")
        connection.close()
        connection = None
