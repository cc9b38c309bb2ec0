#!/usr/bin/python3
"""Restores the defaults of a router's interface."""
import paramiko  # type: ignore[import]

from netops import KEY, ROUTER

with paramiko.Transport((ROUTER, 22)) as transport:
    transport.start_client()
    transport.auth_none("operator")
    channel = transport.open_session()
    channel.get_pty()
    channel.invoke_shell()
    for command in ("configure terminal", f"interface Gi0/{KEY}", "description unused", "mtu 1500", "end", "exit"):
        output = b""
        while not output.endswith(b"#") and not channel.closed:
            output += channel.recv(4096)
        channel.sendall(command + "\n")
print(f"reset Gi0/{KEY}")
