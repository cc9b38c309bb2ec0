"""Waits for locks, capacity and other waiters, with SSH."""
import os
import socket
import time

import daemons
from scenario import Scenario, require_condition, wait_slot


class SSHCommandNeverEnds(Scenario):
    """The remote command prints a line and hangs, so timeout(1) ends main's ssh."""
    kinds, error, has_race = "timeout", "upgrade hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"main": f"wait_slot 0; timeout 1.5 {daemons.SSH_COMMAND} 'echo Verifying image; sleep 3' "
                     "|| exit_with_error 'upgrade hung'"}


class SSHDropsExcessStartups(Scenario):
    """scanner's unauthenticated connection uses sshd's MaxStartups, so sshd drops main's."""
    kinds, error = "lock_wait", "cannot log in"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER + ' -o "MaxStartups 1"'
    shell = {"main": f"wait_slot 3; {daemons.SSH_COMMAND} true 2>/dev/null || exit_with_error 'cannot log in'"}

    def run_scanner(self) -> None:
        wait_slot(0)
        with socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as connection:
            connection.recv(99)
            wait_slot(8)


class NetmikoStylePollingForPrompt(Scenario):
    """The remote command stops at a question, and main polls its paramiko channel for the prompt until its deadline."""
    kinds, error, has_race = "timeout", "pattern not detected", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        channel = client.get_transport().open_session()
        channel.exec_command("printf 'Erase startup-config? [y/n] '; sleep 3")
        output = b""
        for _ in range(20):
            time.sleep(0.05)
            output += channel.recv(99) if channel.recv_ready() else b""
        require_condition(b"#" in output, "pattern not detected")


class PexpectMeetsHostKeyQuestion(Scenario):
    """ssh asks whether to trust the host key, and main's pexpect waits for a password prompt."""
    kinds, error, has_race = "timeout deadlock", "login hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        import pexpect  # type: ignore[import]
        wait_slot(0)
        options = f"-F /dev/null -o UserKnownHostsFile=/dev/null -p {os.environ['SERVER_PORT']}"
        child = pexpect.spawn(f"ssh {options} 127.0.0.1")
        require_condition(child.expect([pexpect.TIMEOUT, "password:"], 1.5), "login hung")
