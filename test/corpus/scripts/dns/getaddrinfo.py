# services: dns
# glibc's resolver, pointed at the test's DNS server through its per-thread state.
import ctypes
import os
import random
import socket
import struct

import fleet

NAME_SERVER_COUNT_OFFSET = 16  # of nscount in struct __res_state; nsaddr_list follows it

libc = ctypes.CDLL(None)
libc["__res_init"]()
get_resolver_state = libc["__res_state"]
get_resolver_state.restype = ctypes.c_void_p
name_servers = struct.pack("=iH", 1, socket.AF_INET) + struct.pack("!H4B8x", int(os.environ["DNS_PORT"]), 127, 0, 0, 1)
ctypes.memmove(get_resolver_state() + NAME_SERVER_COUNT_OFFSET, name_servers, len(name_servers))

for index in random.sample(range(1, 9), 3):
    print(socket.getaddrinfo(f"router{index}.fleet.test.", 22, type=socket.SOCK_STREAM), fleet.create_stamp())
try:
    socket.getaddrinfo("absent.fleet.test.", 22)
except socket.gaierror as error:
    print(error)
