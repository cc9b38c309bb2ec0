import socketserver
import threading

from harness import IS_CONTROL, check_setup, run_scenario
from junos import CLIENT_SOURCE
from order import list_lost_updates, start_two_clients

INTERFACES = {"edge0": "ge-0/0/1", "edge1": "ge-0/0/2" if IS_CONTROL else "ge-0/0/1"}


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        host_name = "core"
        self.wfile.write(b"ops@core> ")
        for line in self.rfile:
            verb, *operands = line.decode().split()
            host_name = operands[0] if verb == "ssh" else host_name
            output = {"show": f"set interfaces {INTERFACES.get(host_name)} description old\r\n", "commit": "commit complete\r\n"}.get(verb, "")
            prompt = f"ops@{host_name}> " if verb in ("show", "ssh") or "cli" in operands else f"[edit]\r\nops@{host_name}# "
            self.wfile.write(line.strip() + f"\r\n{output}\r\n{prompt}".encode())


def check_scenario(workspace):
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    clients = start_two_clients(workspace, "run", CLIENT_SOURCE.replace("PORT", str(server.server_address[1])))
    for template in "set cli screen-length 0", "ssh {0}", "show configuration | display set", "configure private", "set interfaces {1} description {0}", "commit":
        for client, names in zip(clients, INTERFACES.items()):
            client.run_step(f"send_command({template.format(*names)!r})", "ops@")
    for client in clients:
        client.stop_process()
    check_setup(workspace.read_json("peers", "run"), "peers lists nothing")
    lost_updates = list_lost_updates(workspace, "run")
    return not lost_updates, "no lost update", f"{lost_updates}"


run_scenario(check_scenario)
