"""Starts sshd, snmpd and nginx on loopback addresses."""
import os
import signal

from harness import Workspace, find_free_port, is_listening, wait_until


def start_nginx(workspace: Workspace, server_block: str, listen_options: str = "") -> int:
    port = find_free_port()
    directory = workspace.get_path(f"nginx-{port}")
    os.makedirs(directory + "/root")
    temporary_paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    configuration = workspace.write_file(f"nginx-{port}.conf", f"""daemon off; master_process off; pid {directory}/pid; events {{}}
http {{ access_log {directory}/access.log; {temporary_paths} client_max_body_size 0;
server {{ listen 127.0.0.1:{port} {listen_options}; root {directory}/root; {server_block} }} }}""")
    workspace.start_process(["/usr/sbin/nginx", "-e", directory + "/error.log", "-c", configuration], signal.SIGTERM)
    wait_until(lambda: is_listening(port), "start of nginx")
    return port
