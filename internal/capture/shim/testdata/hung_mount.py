"""Usage: hung_mount.py WORKING_DIRECTORY COMMAND... Run it in a private mount namespace. Serves a FUSE file system at ./mount until ./hang exists, and then creates ./hung."""
import ctypes
import os
import select
import struct
import subprocess
import sys

LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, INIT, OPENDIR, BATCH_FORGET = 1, 2, 3, 14, 15, 16, 26, 27, 42


def pack_attributes(node):
    return struct.pack("6Q10I", node, 8192, 16, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100755, 1, 0, 0, 0, 4096, 0)


def answer_request():
    request = os.read(device, 1 << 20)
    _, opcode, request_id, node = struct.unpack_from("IIQQ", request)
    if opcode in (FORGET, BATCH_FORGET):
        return
    reply = {INIT: struct.pack("4I2HI40x", 7, 31, 0, 0, 0, 0, 4096), LOOKUP: struct.pack("4Q2I", 2, 0, 0, 0, 0, 0) + pack_attributes(2),
             GETATTR: bytes(16) + pack_attributes(node), OPEN: bytes(16), OPENDIR: bytes(16), READ: b"x" * 4096, WRITE: request[56:60] + bytes(4)}.get(opcode)
    os.write(device, struct.pack("IiQ", 16 + len(reply or b""), 0 if reply else -38, request_id) + (reply or b""))


os.chdir(sys.argv[1])
os.mkdir("mount")
device = os.open("/dev/fuse", os.O_RDWR)
assert ctypes.CDLL(None).mount(b"hung", b"mount", b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) == 0
script = subprocess.Popen(sys.argv[2:])
while not os.path.exists("hang") and script.poll() is None:
    if select.select([device], [], [], 0.01)[0]:
        answer_request()
open("hung", "w").close()
try:
    print("exit status", script.wait(timeout=30))
except subprocess.TimeoutExpired:
    print("still blocked after 30 s")
    script.kill()
os.close(device)
script.wait()
