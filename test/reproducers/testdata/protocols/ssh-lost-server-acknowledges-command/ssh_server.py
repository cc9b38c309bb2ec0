"""Starts sshd on a loopback address."""
from harness import Workspace, find_free_port, is_listening, wait_until


def start_sshd(workspace: Workspace) -> list[str]:
    """Returns the command prefix that runs a command on the server."""
    key_path, port = workspace.get_path("key"), find_free_port()
    workspace.run_checked(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key_path])
    workspace.write_file("ssh_config", f"IdentityFile {key_path}\nIdentityAgent none\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel ERROR\n")
    settings = [f"ListenAddress=127.0.0.1:{port}", f"AuthorizedKeysFile={key_path}.pub", "StrictModes=no", "PidFile=none"]
    workspace.start_process(["/usr/sbin/sshd", "-D", "-f", "/dev/null", "-h", key_path, *[word for setting in settings for word in ("-o", setting)]])
    wait_until(lambda: is_listening(port), "start of sshd")
    return ["ssh", "-n", "-F", workspace.get_path("ssh_config"), "-p", str(port), "127.0.0.1"]
