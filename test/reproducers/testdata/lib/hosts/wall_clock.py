"""Offsets CLOCK_REALTIME of one x86-64 process, in its private copy of the vDSO. Neither its program nor the machine's clock changes."""
import ctypes
import os
import struct
import time


PTRACE_TRACEME, PTRACE_DETACH = 0, 17


def find_vdso_range(pid: int) -> list[int]:
    with open(f"/proc/{pid}/maps") as file:
        line = next(line for line in file if "[vdso]" in line)
    return [int(address, 16) for address in line.split()[0].split("-")]


def set_clock_offset(pid: int, seconds: float) -> None:
    symbol_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso_range("self")[0]
    start, end = find_vdso_range(pid)
    whole_seconds, nanoseconds = divmod(round(seconds * 10**9), 10**9)
    stub = (bytes.fromhex("b8e4000000 0f05 85ff 7524")  # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end
            + bytes.fromhex("488106") + struct.pack("<i", whole_seconds)  # add qword [rsi], whole_seconds
            + bytes.fromhex("48814608") + struct.pack("<i", nanoseconds)  # add qword [rsi+8], nanoseconds
            + bytes.fromhex("48817e0800ca9a3b 7c0b 48816e0800ca9a3b 48ff06 c3"))  # carry from tv_nsec to tv_sec; end: ret
    stub_address = end - 64
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), stub, stub_address)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub_address - (start + symbol_offset + 5)), start + symbol_offset)


def wait_for_clock_sample() -> None:
    """An agent samples its clocks every second and adds the samples to a stream every 2 s. No command shows either event."""
    time.sleep(3.5)
