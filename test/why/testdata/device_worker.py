"""Usage: device_worker.py PORT. Polls a number and reports each error. Midway it waits for a line of input."""
import socket
import sys
import traceback

stream = socket.create_connection(("127.0.0.1", int(sys.argv[1]))).makefile("rw")
for cycle in range(10):
    try:
        print("REPORT sw400 mtu", file=stream, flush=True)
        int(stream.readline().split()[1])
    except ValueError:
        sys.stderr.write(traceback.format_exc())
    if cycle == 5:
        print("ready", flush=True)
        sys.stdin.readline()
