"""Run a command as if on another host. Usage: enter_host.py INDEX SKEW_NANOSECONDS COMMAND...

The command gets its own host name and boot ID, and a CLOCK_MONOTONIC that is INDEX * SKEW ahead.
"""

import ctypes
import os
import socket
import sys
import tempfile
from pathlib import Path

CLONE_NEWTIME, CLONE_NEWNS, CLONE_NEWUTS, CLONE_NEWUSER = 0x80, 0x20000, 0x4000000, 0x10000000
MS_BIND = 0x1000

libc = ctypes.CDLL(None, use_errno=True)


def check_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


index, skew, user, group = int(sys.argv[1]), int(sys.argv[2]), os.getuid(), os.getgid()
check_result(libc.unshare(CLONE_NEWUSER | CLONE_NEWTIME | CLONE_NEWNS | CLONE_NEWUTS))
Path("/proc/self/setgroups").write_text("deny")
Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
Path("/proc/self/timens_offsets").write_text("monotonic %d %d" % divmod(index * skew, 10**9))
check_result(libc.setns(os.open("/proc/self/ns/time_for_children", os.O_RDONLY), CLONE_NEWTIME))
socket.sethostname(f"host{index}")
with tempfile.NamedTemporaryFile("w") as boot_id:
    print(f"00000000-0000-4000-8000-{index:012d}", file=boot_id, flush=True)
    check_result(libc.mount(boot_id.name.encode(), b"/proc/sys/kernel/random/boot_id", None, MS_BIND, None))
os.execv(sys.argv[3], sys.argv[3:])
