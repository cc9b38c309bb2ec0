import os
import shutil
import subprocess

from fleet import Fleet, SetupError, parse_json_lines, run_scenario, wait_until

SERVER = """
import socket, sys
if "udp" in sys.argv[1]:
    connection = socket.socket(type=socket.SOCK_DGRAM)
    connection.bind(("10.0.0.1", 5000))
    print("bound", flush=True)
else:
    listener = socket.create_server(("", 5000))
    print("bound", flush=True)
    connection = listener.accept()[0]
if sys.argv[1] != "accept":
    connection.recvfrom(100) if sys.argv[1] == "udp_recvfrom" else connection.recv(100)
print("received")
"""
CLIENT = """
import socket, sys
connection = socket.socket(type=socket.SOCK_DGRAM if "udp" in sys.argv[1] else socket.SOCK_STREAM)
if sys.argv[1] != "accept":
    connection.connect(("10.0.0.1", 5000))
sum(range(20_000_000))
print("sending", flush=True)
if sys.argv[1] == "accept":
    connection.connect(("10.0.0.1", 5000))
elif sys.argv[1] != "close":
    connection.send(b"message")
connection.close()
"""


class TwoHostFleet(Fleet):
    """host1 has the address 10.0.0.1, and host2 has 10.0.0.2 in another network namespace."""

    namespace_pid = None

    def connect_hosts(self):
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE, start_new_session=True)
        self.children.append(holder)
        holder.stdout.readline()
        self.namespace_pid = holder.pid
        subprocess.run(f"ip link add host1 type veth peer name host2 netns {holder.pid} && ip address add 10.0.0.1/24 dev host1 && ip link set host1 up && "
                       f"nsenter --net --target {holder.pid} sh -c 'ip address add 10.0.0.2/24 dev host2 && ip link set host2 up && ip link set lo up'", shell=True, check=True)
        for store in self.stores:  # The agent of host2 moves to its namespace, and reaches each store through a Unix socket.
            port = self.ports[store]
            for command in (["socat", f"UNIX-LISTEN:{store}.socket,fork", f"TCP:127.0.0.1:{port},nodelay"],
                            ["nsenter", "--net", f"--target={holder.pid}", "socat", f"TCP-LISTEN:{port},bind=127.0.0.1,fork,nodelay", f"UNIX:{store}.socket"]):
                self.children.append(subprocess.Popen(command, cwd=self.directory, stderr=subprocess.DEVNULL, start_new_session=True))
        self.stop_node("host2")
        self.start_node("host2")
        if not wait_until(lambda: self.start_script("host2", "probe", "probe", ["true"], ["--required"], stderr=subprocess.DEVNULL).wait() == 0, 30):
            raise SetupError("the agent of host2 admits no script after 30 s")

    def get_namespace_prefix(self, name):
        prefix = super().get_namespace_prefix(name)
        return ["nsenter", "--net", f"--target={self.namespace_pid}", *prefix] if name == "host2" and self.namespace_pid else prefix


def check_order(is_control):
    with TwoHostFleet(agent_count=2, use_namespaces=True) as fleet:
        fleet.connect_hosts()
        runs = ["tcp", "accept", "close", "udp_recv", "udp_recvfrom"]
        for run in runs:
            server = fleet.start_script("host1", run, "server", ["/usr/bin/python3", "-S", "-c", SERVER, run], ["--required"], stdout=subprocess.PIPE)
            server.stdout.readline()
            fleet.start_script("host2", run, "client", ["/usr/bin/python3", "-S", "-c", CLIENT, run], ["--required"]).wait(120)
            server.communicate(timeout=30)
            fleet.run_checked("seal", run)
        fleet.stop_node("host1")
        if not is_control:  # A reboot changes the boot ID and empties the ring directory.
            os.remove(fleet.get_home("host1") + "/boot_id")
            shutil.rmtree(fleet.ring_directory + "/host1")
        fleet.start_node("host1")
        fleet.wait_ready("host1")
        failures = {}
        for run in runs:
            fleet.start_script("host1", run, "later", ["true"], ["--required"]).wait(120)
            words = [word for word in fleet.run_checked("replay", run).stdout.split() if word in ("sending", "received")]
            grades = [edge["confidence"] for edge in parse_json_lines(fleet.run_checked("edges", run, "--json").stdout)]
            if words != ["sending", "received"] or "recorded" not in grades:
                failures[run] = (words, grades)
        return not failures, "each run has a recorded edge and prints sending before received", f"other outputs and grades: {failures}"


run_scenario(check_order)
