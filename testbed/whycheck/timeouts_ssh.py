"""Timeouts in which another client takes part, with SSH."""
import os
import socket
import sys

import daemons
from fixtures import WAIT
from fleet import FleetScenario
from operations import NetworkScenario
from scenario import Scenario, wait_slot


class RemotePackageLockStallsParamiko(NetworkScenario):
    """update's SSH command holds a lock on the device for 5 s, so the read of main's SSH command times out."""
    kinds, error, setup, server = WAIT, "[Tt]imeout", daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"update": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/packages.lock sleep 5"'}

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        client.exec_command(f"flock {os.getcwd()}/packages.lock echo installed", timeout=2)[1].read()


class SshStartupLimit(FleetScenario):
    """prober's two unauthenticated connections fill sshd's MaxStartups, so sshd drops each of main's attempts."""
    kinds, error = "lock_wait timeout", "unreachable after 3 attempts"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER + ' -o "MaxStartups 2"'
    shell = {"main": f"""wait_slot 3; for attempt in 1 2 3; do
{daemons.SSH_COMMAND} 'echo version 4.2' 2>/dev/null && exit; sleep 0.3; done
exit_with_error 'unreachable after 3 attempts'"""}

    def run_prober(self) -> None:
        wait_slot(0)
        connections = [socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) for _ in range(2)]
        print([connection.recv(100) for connection in connections])
        wait_slot(13)


class SshCommandWaitsForRemoteLock(NetworkScenario):
    """patcher's SSH command holds the package lock on the remote host, so main's SSH command times out."""
    kinds, error = "lock_wait timeout", "remote command produced no output"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"patcher": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/packages.lock sleep 4.5"'}

    def run_main(self) -> None:
        wait_slot(-1)
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        try:
            client.exec_command(f"flock {os.getcwd()}/packages.lock echo installed", timeout=1.5)[1].read()
        except socket.timeout:
            sys.exit("remote command produced no output")


class RemoteLockHeldOverSSH(Scenario):
    """upgrader's ssh command holds apply.lock on the router, so main's paramiko command for that lock times out."""
    kinds, error = "lock_wait", "router did not acknowledge"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"upgrader": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/apply.lock sleep 4"'}

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        try:
            client.exec_command(f"flock {os.getcwd()}/apply.lock echo applied", timeout=1.2)[1].read()
        except OSError:
            raise SystemExit("router did not acknowledge")
