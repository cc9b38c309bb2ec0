"""Run it in a private network namespace. Prints the result of each ioctl, and a checksum of its whole buffer."""
import ctypes, os, socket, struct, subprocess, zlib

SIOCETHTOOL, ETHTOOL_GSSET_INFO, TUNSETIFF, TIOCSCTTY = 0x8946, 0x37, 0x400454ca, 0x540e
TERMINAL_QUERIES = [0x5401, 0x5456, 0x802c542a, 0x5413, 0x541e, 0x545d, 0x542e, 0x541b, 0x5411, 0x540f, 0x5429, 0x80045430, 0x5424, 0x5415,
                    0x80045432, 0x80045438, 0x80045439, 0x80045440, 0x5419]
ETHTOOL_QUERIES = [0x01, 0x03, 0x05, 0x07, 0x0a, 0x0e, 0x10, 0x12, 0x14, 0x16, 0x18, 0x1d, 0x1e, 0x23, 0x25, 0x27, 0x2b, 0x3c, 0x41, 0x42, 0x44, 0x4c, 0x50]
libc = ctypes.CDLL(None)


def probe_ioctl(descriptor, request, prefix=b"", interface=b""):
    buffer = ctypes.create_string_buffer(prefix.ljust(8192, b"\xa5"))
    argument = struct.pack("16sP16x", interface, ctypes.addressof(buffer)) if interface else buffer
    print(hex(request), prefix[:4].hex(), libc.ioctl(descriptor, ctypes.c_ulong(request), argument), zlib.crc32(buffer), flush=True)
    return buffer.raw


if os.fork():
    os._exit(os.wait()[1] != 0)
os.setsid()
master, slave = os.openpty()
libc.ioctl(slave, TIOCSCTTY, 0)
for query in TERMINAL_QUERIES:
    probe_ioctl(master, query)
    probe_ioctl(slave, query)

interfaces, control = [b"lo"], socket.socket(type=socket.SOCK_DGRAM).detach()
if os.access("/dev/net/tun", os.W_OK):
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    probe_ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"tap", 0x1002))
    probe_ioctl(tunnel, 0x800454d2)  # TUNGETIFF
    probe_ioctl(tunnel, 0x800454cf)  # TUNGETFEATURES
    interfaces.append(b"tap")
if subprocess.call("ip link add near type veth peer far && ip neighbor add 192.0.2.1 lladdr 2:0:0:0:0:1 dev near", shell=True) == 0:
    probe_ioctl(control, 0x8954, struct.pack("HH4s8x16xi16x16s", socket.AF_INET, 0, socket.inet_aton("192.0.2.1"), 0, b"near"))  # SIOCGARP
    interfaces.append(b"near")
for name in interfaces:
    for command in ETHTOOL_QUERIES:
        reply = probe_ioctl(control, SIOCETHTOOL, struct.pack("I12x", command), name)
        if command == 0x4c:  # ETHTOOL_GLINKSETTINGS returns the negated length of its masks
            probe_ioctl(control, SIOCETHTOOL, struct.pack("I11xB", command, -reply[15] % 256), name)
    for words in (0x20, 32), (0x3a, 2), (0x1b, 1, 0), (0x1b, 4, 0), (ETHTOOL_GSSET_INFO, 0, 0x10, 0), (ETHTOOL_GSSET_INFO, 0, 0xffff, 0):
        probe_ioctl(control, SIOCETHTOOL, struct.pack(f"{len(words)}I", *words), name)
