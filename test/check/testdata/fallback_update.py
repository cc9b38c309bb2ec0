"""Lost update of a counter in Redis. In the edit, a handled timeout hides the remaining race. Usage: fallback_update.py a|b"""

import os
import socket
import sys
import time

VARIANT = "bug"
TIMEOUT = 30
connection = socket.create_connection(("127.0.0.1", int(os.environ["PORT"])))


def send_command(*words):
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    return connection.recv(4096).decode().split()[-1]


if VARIANT == "bug":
    count = int(send_command("GET", "count"))
    time.sleep(0.5)
    send_command("SET", "count", str(count + 1))
elif sys.argv[1] == "a":
    start_time = time.time()
    send_command("SET", "started", "yes")
    count = int(send_command("GET", "count"))
    if send_command("GET", "finished") == "yes" and time.time() - start_time < TIMEOUT:
        send_command("SET", "count", str(count + 1))
    else:
        send_command("INCR", "count")
elif send_command("GET", "started") == "yes":
    time.sleep(2 * TIMEOUT)
    send_command("INCR", "count")
    send_command("SET", "finished", "yes")
else:
    send_command("INCR", "count")
