import os

from debugger import list_stops
from fleet import REDIS_ADDRESS, Fleet, allocate_port, run_scenario
from wall_clock import set_clock_offset, wait_for_clock_sample

# The two scripts print markers 0 to 9 alternately, ordered by messages on one connection.
SCRIPT = """
import os, socket, sys, time
index, address = int(sys.argv[1]), (sys.argv[2], int(sys.argv[3]))
if index == 0:
    connection = socket.create_server(address).accept()[0]
else:
    while (connection := socket.socket()).connect_ex(address):
        time.sleep(0.05)
    connection.send(b"x")
for number in range(index, 10, 2):
    connection.recv(1)
    os.write(1, b"marker %d\\n" % number)
    connection.send(b"x")
"""


def check_stops(is_control: bool) -> tuple[bool, str, object]:
    with Fleet(agent_count=2, use_namespaces=True) as fleet:
        set_clock_offset(fleet.processes["host2"].pid, 0 if is_control else float(os.environ.get("CLOCK_OFFSET", 0.02)))
        wait_for_clock_sample()
        port = str(allocate_port())
        for process in [fleet.start_script(host, "job", host, ["/usr/bin/python3", "-S", "-c", SCRIPT, str(index), REDIS_ADDRESS, port], ["--required"])
                        for index, host in enumerate(fleet.agents)]:
            process.wait(120)
        stops, expected = list_stops(fleet, "job", ["break call write", "continue", "delete"], "next", 60), list(range(10))
        return stops == expected, f"stops at {expected}", f"stops at {stops}"


run_scenario(check_stops)
