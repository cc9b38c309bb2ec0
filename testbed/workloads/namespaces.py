"""Runs a command of this package again, in namespaces of its own."""
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

# Names the fleet's directory, and tells the process in the namespaces from the one that creates them.
DIRECTORY_VARIABLE = "WORKLOAD_DIRECTORY"


def run_in_namespaces(module: str, kept_directory: Path | None) -> int:
    """The end of the PID namespace terminates every node and service."""
    directory = kept_directory.resolve() if kept_directory else Path(tempfile.mkdtemp(prefix="workload"))
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o755)
    unshare = ["unshare", "--net", "--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The shell is process 1, which reaps orphans.
    command = [*unshare, "bash", "-c", '"$@"; exit', "bash", sys.executable, "-m", module, *sys.argv[1:]]
    status = 0
    try:
        status = subprocess.call(command, env={**os.environ, DIRECTORY_VARIABLE: str(directory)})
    finally:
        if status:
            print(f"The stores, outputs and traces of the failed run remain in {directory}", file=sys.stderr)
        elif not kept_directory:
            shutil.rmtree(directory)
    return status
