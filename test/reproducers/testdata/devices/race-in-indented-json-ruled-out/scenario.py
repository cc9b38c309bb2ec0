import json

from harness import IS_CONTROL, run_scenario
from overwritten_write import check_race_is_named
from replay_order import start_server

bodies = []


def serve_connection(connection):
    with connection:
        if (request := connection.recv(65536)).startswith(b"PUT"):
            bodies.append(json.dumps(json.loads(request.split(b"\r\n\r\n")[1]), indent=2).encode())
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(bodies[-1]), bodies[-1]))


def check_scenario(workspace):
    client = f"curl -s --noproxy '*' http://127.0.0.1:{start_server(serve_connection)}/ports/7"
    selector = "grep mtu" if IS_CONTROL else "awk '/mtu/ {print $2}'"
    return check_race_is_named(workspace, client + r' -X PUT -d "{\"id\": 7, \"mtu\": $1}"', f"{client} | {selector} | grep -q 1500")


run_scenario(check_scenario)
