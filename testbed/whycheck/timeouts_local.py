"""Timeouts and signals: files, processes and other peers."""
import os
import select
import socket
import subprocess

import daemons
from scenario import Scenario, wait_slot


class DNSForwarderDown(Scenario):
    """dnsmasq forwards branch.test to a server that is down, so main's second query times out."""
    kinds, error, has_race = "timeout", "target list is incomplete", False
    server = daemons.DNS_SERVER + '--address=/lab.test/192.0.2.1 --server="/branch.test/127.0.0.1#$CLOSED_PORT"'
    shell = {"prober": 'wait_slot 3; dig -p "$SERVER_PORT" @127.0.0.1 core.lab.test'}

    def run_main(self) -> None:
        import dns.resolver  # type: ignore[import]
        resolver = dns.resolver.Resolver(configure=False)
        resolver.nameservers, resolver.port, resolver.lifetime = ["127.0.0.1"], int(os.environ["SERVER_PORT"]), 1.2
        wait_slot(1)
        try:
            for name in ("core.lab.test", "gateway.branch.test"):
                resolver.resolve(name)
        except dns.resolver.LifetimeTimeout:
            raise SystemExit("target list is incomplete")


class ChildBlockedOnFullPipe(Scenario):
    """main waits for its child without reading the pipe that the child has filled, so the wait times out."""
    kinds, error, has_race = "timeout deadlock", "route export hung", False
    setup = "seq -f 'route %g via 192.0.2.1' 9000 >routes.txt"

    def run_main(self) -> None:
        wait_slot(0)
        child = subprocess.Popen(["grep", "via", "routes.txt"], stdout=subprocess.PIPE)
        try:
            child.wait(1.2)
        except subprocess.TimeoutExpired:
            child.kill()
            raise SystemExit("route export hung")


class GitFetchFromSilentRemote(Scenario):
    """The git server accepts and never answers, so timeout(1) ends main's fetch."""
    kinds, error, has_race, setup = "timeout", "configs are stale", False, daemons.GIT_SETUP
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'cd configs; wait_slot 0; timeout 1 git fetch "git://127.0.0.1:$SERVER_PORT/c.git" '
                     '|| exit_with_error "configs are stale"'}


class ListenBacklogFull(Scenario):
    """The server accepts nobody and its backlog is full, so main's connect times out."""
    kinds, error, has_race = "timeout", "collector unreachable", False
    server = ('exec python3 -c "import socket, time; a = (\'127.0.0.1\', $SERVER_PORT); s = '
              'socket.create_server(a, backlog=0)\n'
              'c = socket.create_connection(a); time.sleep(99)"')

    def run_main(self) -> None:
        wait_slot(0)
        try:
            socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), 0.8)
        except OSError:
            raise SystemExit("collector unreachable")


class DaemonKeepsPipeOpen(Scenario):
    """The child's background process inherits the pipe, so main's subprocess.run never sees its end."""
    kinds, error, has_race = "timeout", "agent did not start", False

    def run_main(self) -> None:
        wait_slot(0)
        try:
            subprocess.run("sleep 3 & echo started", shell=True, stdout=subprocess.PIPE, timeout=1)
        except subprocess.TimeoutExpired:
            raise SystemExit("agent did not start")


class DigGetsNoAnswer(Scenario):
    """The resolver drops main's queries."""
    kinds, error, has_race = "timeout", "name not resolved", False
    server = 'exec socat -u "UDP-RECV:$SERVER_PORT,bind=127.0.0.1" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; dig +time=1 +tries=1 -p "$SERVER_PORT" @127.0.0.1 core.lab.test '
                     '|| exit_with_error "name not resolved"'}


class ChildComputesTooLong(Scenario):
    """main's child computes for longer than main's timeout."""
    kinds, error, has_race = "timeout killed", "TimeoutExpired", False

    def run_main(self) -> None:
        subprocess.run(["awk", "BEGIN { while (1) n++ }"], timeout=0.8)


class PeerStopsReading(Scenario):
    """The collector accepts and does not read, so main's sendall times out."""
    kinds, error, has_race = "timeout unknown_outcome", "upload stalled", False
    server = ('exec python3 -c "import socket, time; s = socket.create_server((\'127.0.0.1\', $SERVER_PORT))\n'
              's.setsockopt(1, socket.SO_RCVBUF, 4096); c = s.accept(); time.sleep(99)"')

    def run_main(self) -> None:
        wait_slot(0)
        connection = socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), 0.7)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        try:
            connection.sendall(b"flow record\n" * 40000)
        except OSError:
            raise SystemExit("upload stalled")


class FlockOfUnrecordedHolder(Scenario):
    """An unrecorded process holds the flock."""
    kinds, error, has_race, unrecorded = "timeout lock_wait", "locked out", False, ("admin",)
    shell = {"admin": "wait_slot 0; flock dhcp.lock sleep 2.3",
             "main": "wait_slot 3; flock -w 0.7 dhcp.lock true || exit_with_error 'locked out'"}


class SyslogAcknowledgementNeverComes(Scenario):
    """The UDP peer reads main's three datagrams and never replies."""
    kinds, error, has_race = "timeout", "no acknowledgement", False
    server = 'exec socat -u "UDP-RECV:$SERVER_PORT,bind=127.0.0.1" OPEN:/dev/null'

    def run_main(self) -> None:
        wait_slot(0)
        sender = socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(3):
            sender.sendto(b"\x04\x01\x00\x14acct-start\xff", ("127.0.0.1", int(os.environ["SERVER_PORT"])))
            if select.select([sender], [], [], 0.3)[0]:
                return
        raise SystemExit("no acknowledgement")
