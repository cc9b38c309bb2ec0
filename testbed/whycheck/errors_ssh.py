"""Failures in which no second client takes part, with SSH."""
import os
import socket
import subprocess
import sys
import time
from typing import Any, Optional

import daemons
from fixtures import ERROR, SoloScenario
from fleet import FleetScenario
from operations import NetworkScenario
from scenario import Scenario, call_api, wait_slot


class RemoteReloadToolNotInstalled(SoloScenario):
    """The command that main runs over SSH does not exist on the device, so ssh exits with status 127."""
    kinds, error, setup, server = ERROR + " child_failure", "activation failed", daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"main": f"""wait_slot 2; call_api PUT /changes/4 '"started"'
{daemons.SSH_COMMAND} 'frr-reload --reload' >>jobs.log 2>&1 || exit_with_error 'activation failed'"""}


class SshCommandHangs(FleetScenario):
    """main's remote command waits for input that main never sends, so the read from the SSH channel times out."""
    kinds, error, has_race = "timeout", "no output from the device", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        with daemons.connect_ssh("current_key") as client:
            wait_slot(2)
            print(client.exec_command("echo version 4.2")[1].read())
            stdin, stdout, _ = client.exec_command("echo 'Proceed?' >&2; read answer", timeout=1)
            try:
                print(stdout.read())
            except socket.timeout:
                raise SystemExit("no output from the device")


class SshBannerTimeout(FleetScenario):
    """The device accepts main's TCP connection and never sends an SSH banner, so paramiko times out."""
    kinds, error, has_race = "timeout", "login failed on 1 device", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0].startswith("SSH-"):
            time.sleep(5)
        return None

    def run_main(self) -> None:
        import paramiko  # type: ignore[import]
        wait_slot(2)
        try:
            paramiko.SSHClient().connect("127.0.0.1", int(os.environ["DEVICE_PORT"]), "backup", banner_timeout=1,
                                         allow_agent=False, look_for_keys=False)
        except paramiko.SSHException:
            call_api("PUT", "/devices/5/reachable", False)
            raise SystemExit("login failed on 1 device")


class SshHostKeyChanged(FleetScenario):
    """The replaced device presents a host key that differs from the one in known_hosts, so main's ssh refuses it."""
    kinds, error, has_race = "script_error network_error", "collected an empty configuration", False
    setup = daemons.SSH_SETUP + '; echo "[127.0.0.1]:$SERVER_PORT $(cat retired_key.pub)" >known_hosts'
    server = daemons.SSH_SERVER
    shell = {"main": f"""wait_slot 2; {daemons.SSH_COMMAND} 'echo hostname edge1' >edge1.cfg 2>ssh.log || true
call_redis incr backups:attempted; [[ -s edge1.cfg ]] || exit_with_error 'collected an empty configuration'"""}


class RetiredSshKeyRejected(NetworkScenario):
    """main authenticates with a key that the server no longer authorizes."""
    kinds, error, has_race = "error_reply error script_error network_error", "Authentication failed", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        wait_slot(2)
        daemons.connect_ssh("retired_key").exec_command("uptime")


class SshCommandAwaitsInput(NetworkScenario):
    """main's remote command waits for input that main never sends, so the child exceeds its timeout."""
    kinds, error, has_race = "timeout", "cleanup hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        wait_slot(1)
        child = subprocess.Popen(f"exec {daemons.SSH_COMMAND} 'echo Proceed?; read answer'", shell=True,
                                 stdin=subprocess.PIPE)
        try:
            child.wait(2.5)
        except subprocess.TimeoutExpired:
            child.terminate()
            sys.exit("cleanup hung")


class SSHKeyRetired(Scenario):
    """sshd rejects main's retired key. collector's concurrent login is irrelevant."""
    kinds, error, has_race = "error", "1 host was skipped", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"collector": f"wait_slot 0; {daemons.SSH_COMMAND} sleep 1"}

    def run_main(self) -> None:
        import paramiko  # type: ignore[import]
        wait_slot(2)
        try:
            daemons.connect_ssh("retired_key")
        except paramiko.AuthenticationException:
            raise SystemExit("1 host was skipped")
