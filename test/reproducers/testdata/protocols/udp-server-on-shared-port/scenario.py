"""A recorded server announces itself to port 7000, and answers a client that uses that port too. CONTROL=1 omits the announcement."""
import socket
import threading

from fleet import IS_CONTROL, Fleet, run_scenario

SERVER = """
import socket, sys
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.2", 7000))
if sys.argv[1] == "announce":
    server.sendto(b"hello", ("127.0.0.9", 7000))
for _ in range(3):
    server.sendto(b"answer", server.recvfrom(100)[1])
"""


def check_history(fleet: Fleet) -> tuple[bool, str, object]:
    fleet.create_homes()
    fleet.start_all()
    has_ended = threading.Event()
    client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    client.bind(("127.0.0.3", 7000))

    def send_questions() -> None:
        while not has_ended.wait(0.1):
            client.sendto(b"question", ("127.0.0.2", 7000))

    threading.Thread(target=send_questions, daemon=True).start()
    fleet.record_script("udp", "python3", "-c", SERVER, "silent" if IS_CONTROL else "announce")
    has_ended.set()
    fleet.wait_until_saved("udp")
    listing = fleet.run_command("history", "udp", "--peer", "127.0.0.3:7000", check=False).stdout
    return "answer" not in listing and len(listing.splitlines()) < 3, "no request to the client 127.0.0.3", listing


run_scenario(check_history)
