"""Runs live replays and etcdctl."""
from harness import Workspace, check_setup


def run_live_replay(workspace: Workspace, run_name: str, recorded_port: int, scratch_port: int) -> int:
    """Returns the exit status, which is 0 (reproduced) or 1 (diverged)."""
    replay = workspace.run_reprise("replay", run_name, "--live", f"127.0.0.1:{recorded_port}=127.0.0.1:{scratch_port}")
    print("\n".join(replay.stderr.splitlines()[-3:]))
    check_setup(replay.returncode in (0, 1), f"the live replay exited with {replay.returncode}")
    return replay.returncode


def format_etcdctl_command(port: int, *arguments: str) -> list[str]:
    return ["etcdctl", "--endpoints", f"127.0.0.1:{port}", *arguments]
