"""Races and half-applied changes, with SSH."""
import os

import daemons
from fleet import FleetScenario
from operations import NetworkScenario
from scenario import require_condition, wait_slot


class SshSharedRemoteStaging(FleetScenario):
    """acl uploads to the same staging file on the device between main's upload and its apply command."""
    kinds, error = "overwritten_write", "change is missing from the running configuration"
    setup, server = daemons.SSH_SETUP + "; mkdir device", daemons.SSH_SERVER
    shell = {"acl": f"""wait_slot 4; echo 'acl 10 deny' | {daemons.SSH_COMMAND} "cat >$PWD/device/candidate.cfg" """}

    def run_main(self) -> None:
        client, directory = daemons.connect_ssh("current_key"), os.path.abspath("device")
        wait_slot(0)
        client.exec_command(f"echo 'ntp on' >{directory}/candidate.cfg")[1].channel.recv_exit_status()
        wait_slot(10)
        running = client.exec_command(f"cd {directory}; cat candidate.cfg >>running.cfg; cat running.cfg")[1].read()
        client.close()
        require_condition(b"ntp on" in running, "change is missing from the running configuration")


class SshUploadReadBeforeComplete(NetworkScenario):
    """stager is still writing the image over SSH when main computes its checksum over SSH."""
    kinds, error, server = "half_applied early_read intermediate_read", "image is corrupt", daemons.SSH_SERVER
    setup, files = daemons.SSH_SETUP + "; sha256sum image.bin >image.sum", {"image.bin": "head\ntail\n"}
    shell = {"stager": f"""wait_slot 0; {{ echo head; wait_slot 18; echo tail; }} |
{daemons.SSH_COMMAND} "cat >$PWD/image.bin" """,
             "main": f"""wait_slot 7; {daemons.SSH_COMMAND} "cd $PWD; sha256sum --status -c image.sum" ||
exit_with_error 'image is corrupt'"""}
