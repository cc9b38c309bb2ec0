"""Usage: device_job.py PORT COMMAND [EXPECTED]. Sends COMMAND, and fails if the reply is not EXPECTED."""
import socket
import sys

stream = socket.create_connection(("127.0.0.1", int(sys.argv[1]))).makefile("rw")
print(sys.argv[2], file=stream, flush=True)
reply = stream.readline().strip()
if sys.argv[3:] and reply != sys.argv[3]:
    sys.exit("the check failed")
