"""The line of a failed stat is the line that made it, and not that of the next call."""
import os
import subprocess

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario

CHECK = 'is_absent = not os.path.exists("data/out")'


def check_scenario(workspace: Workspace) -> tuple:
    os.mkdir(workspace.get_path("data"))
    separator = "; " if IS_CONTROL else "\n"
    path = workspace.write_file("job.py", f'import os\n{CHECK}{separator}os.write(1, b">")\nos.read(0, 1)\nif is_absent: os.mkdir("data/out")\n')
    job = workspace.start_process([workspace.binary, "record", "--required", "--run", "out", "--name", "job", "--", PYTHON, "-B", path],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.read(1)
    workspace.record_command("out", "other", ["mkdir", "data/out"])
    job.communicate(b"\n")
    lines = workspace.run_checked([workspace.binary, "why", "out", "--stacks", "--experiment-timeout=60s"]).splitlines()
    print("\n".join(lines))
    locations = [lines[index + 1].strip() for index, line in enumerate(lines) if "data/out -> ENOENT" in line]
    check_setup(locations, "why has no step for the stat")
    is_right = "job.py:2" in locations[0] or "job.py" not in locations[0]
    return is_right, "job.py:2 or no line", "the same" if is_right else "another line: " + locations[0]


run_scenario(check_scenario)
