#!/usr/bin/python3
"""Time every command on one run, check its result, and print a Markdown table.

The process, keys and search text are taken from the run. The first execution of a command may fill
the cache for later ones, so it has its own column.
"""

import argparse
import dataclasses
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

REPRISE = os.environ.get("REPRISE", "bin/reprise")
DUMP_ACCESS_COUNT = 1000
VISIBLE_LANE_COUNT = 12
# The start and the end of an output are checked.
KEPT_SIZE = 1 << 20


@dataclasses.dataclass
class Command:
    name: str
    arguments: list[str]
    # The output must match this pattern, and the exit status must be one of these.
    expected_pattern: str = "."
    exit_statuses: tuple[int, ...] = (0,)


def read_json_lines(*arguments, line_limit=None):
    with subprocess.Popen([REPRISE, *arguments, "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as child:
        assert child.stdout
        records = []
        for line in child.stdout:
            records.append(json.loads(line))
            if len(records) == line_limit:
                child.terminate()
                break
        return records


def list_commands(run, key, text, directory):
    processes = read_json_lines("ps", run)
    if not processes:
        sys.exit(f"'{REPRISE} ps {run}' lists no process")
    busiest = max(processes, key=lambda process: process["access_count"])
    name, access_count = busiest["process"], busiest["access_count"]
    script, first_access = name.split("/")[0], max(access_count - DUMP_ACCESS_COUNT + 1, 1)
    edges = [edge for edge in read_json_lines("edges", run, "--inferred", line_limit=20000) if edge["key"]]
    keys = [edge["key"] for edge in edges] or ["none"]
    hot_key = max(set(keys), key=keys.count)
    hot_access = next((edge["to"] for edge in reversed(edges) if edge["key"] == hot_key), f"{name}:{access_count}")
    explanations = read_json_lines("why", run, "--stacks=false")
    key = key or explanations and (explanations[0]["cause"] or {}).get("key") or min(set(keys), key=keys.count)
    scripts = [word for found in explanations for script in found["scripts"] for word in ("-p", script)]
    failure = [f"{found['failure']['process']}:{found['failure']['access']}" for found in explanations]
    middle = max(access_count // 2, 1)
    export_path = os.path.join(directory, "export")
    print(f"{run}: {len(processes)} processes, {sum(process['access_count'] for process in processes)} accesses; "
          f"key {key}, hot key {hot_key} at {hot_access}, {len(os.sched_getaffinity(0))} cores\n", flush=True)
    return [
        Command("ls", ["ls"], re.escape(run)),
        Command("ls --failed --since", ["ls", "--failed", "--since", "7d"]),
        Command("ps", ["ps", run], re.escape(script)),
        Command("dump, last 1,000", ["dump", run, f"{name}:{first_access}-"], f":{first_access} "),
        Command("dump --json, middle 1,000",
                ["dump", run, "--json", f"{name}:{middle}-{middle + DUMP_ACCESS_COUNT - 1}"], f'"access":{middle},'),
        Command("dump -p", ["dump", run, "-p", script]),
        Command("dump --errors", ["dump", run, "--errors"], ""),
        Command("logs", ["logs", run], ""),
        Command("peers", ["peers", run]),
        Command("why", ["why", run], "Replay it" if explanations else ""),
        Command("why, hot key", ["why", run, hot_access], "Replay it"),
        Command("races", ["races", run], ""),
        Command("edges --key", ["edges", run, "--key", key]),
        Command("edges -p", ["edges", run, "-p", script]),
        Command("edges --rejected", ["edges", run, "--rejected"]),
        Command("history --key", ["history", run, "--key", key], re.escape(key) if edges else ""),
        Command("history --key, hot key", ["history", run, "--key", hot_key], re.escape(hot_key) if edges else ""),
        Command("diff", ["diff", run, run, *(scripts or ["-p", script])]),
        Command("grep", ["grep", "-F", text or key, run], "", (0, 1)),
        Command("grep -i, expression", ["grep", "-i", "chg-[0-9]+ absent", run], "", (1,)),
        Command("source", ["source", run, "-o", os.path.join(directory, "source")], ""),
        Command("debug, first stop", ["debug", run, "--batch", *(scripts or ["-p", script]),
                                      "--until", (failure or [f"{name}:{access_count}"])[0]], "before|inside"),
        Command("view, first window", ["view", run]),
        Command("seal", ["seal", run], "Sealed"),
        Command("doctor", ["doctor"], ".", (0, 4)),
        Command("verify", ["verify", run], "identical"),
        Command("export", ["export", run, "-o", export_path], "Exported"),
        Command("import", ["import", export_path], "Imported"),
    ]


def load_first_window(address):
    """Make the requests that the page makes before it draws."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    run, explanation = (json.load(opener.open(address + route)) for route in ("api/run", "api/why"))
    steps = explanation["steps"] if explanation else []
    lanes = dict.fromkeys([step["process"] for step in steps] + [process["index"] for process in run["processes"]])
    times = [step["time"] for step in steps] or [0, run["duration"]]
    processes = ",".join(map(str, list(lanes)[:VISIBLE_LANE_COUNT]))
    window = opener.open(f"{address}api/window?start={min(times)}&end={max(times) + 1}&bins=300&processes={processes}")
    return window.read()


def time_command(command, timeout, directory):
    """Return the seconds and the peak resident megabytes, or raise RuntimeError."""
    environment = dict(os.environ)
    if command.name == "import":
        environment["REPRISE_HOME"] = os.path.join(directory, "home")
        shutil.rmtree(environment["REPRISE_HOME"], ignore_errors=True)
    with tempfile.TemporaryFile() as errors:
        start = time.monotonic()
        child = subprocess.Popen([REPRISE, *command.arguments], stdout=subprocess.PIPE, stderr=errors, env=environment)
        assert child.stdout
        timer = threading.Timer(timeout, child.kill)
        timer.start()
        try:
            if command.arguments[0] == "view":
                output = load_first_window(child.stdout.readline().decode().strip())
                seconds = time.monotonic() - start
                child.terminate()
            else:
                output, tail = child.stdout.read(KEPT_SIZE), b""
                while block := child.stdout.read(KEPT_SIZE):
                    tail = tail[-KEPT_SIZE:] + block
                output += tail
                seconds = time.monotonic() - start
        except (OSError, ValueError) as error:
            child.kill()
            raise RuntimeError(str(error)) from error
        finally:
            _, wait_status, usage = os.wait4(child.pid, 0)
            timer.cancel()
        child.returncode = os.waitstatus_to_exitcode(wait_status)
        errors.seek(0)
        if seconds >= timeout:
            raise RuntimeError(f"over {timeout} s")
        if child.returncode not in command.exit_statuses or not re.search(command.expected_pattern.encode(), output):
            raise RuntimeError(f"status {child.returncode}: {errors.read()[-200:]!r}, output {output[:100]!r}")
    return seconds, usage.ru_maxrss / 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run")
    parser.add_argument("--key", help="the key for edges and history (default: that of why, or a rare one)")
    parser.add_argument("--text", help="the text for grep (default: the key)")
    parser.add_argument("--only", default="", help="time only the commands whose name matches this pattern")
    parser.add_argument("--skip", default="^$", help="leave out those that match, such as 'export|import|verify'")
    parser.add_argument("--repeats", type=int, default=3, help="executions of each command (default: 3)")
    parser.add_argument("--timeout", type=int, default=300, help="seconds for one execution (default: 300)")
    options = parser.parse_args()
    has_failure = False
    with tempfile.TemporaryDirectory() as directory:
        commands = list_commands(options.run, options.key, options.text, directory)
        print("| Command | First, s | Later, s | Memory, MB |\n|---|---|---|---|")
        for command in commands:
            if not re.search(options.only, command.name) or re.search(options.skip, command.name):
                continue
            try:
                results = [time_command(command, options.timeout, directory) for _ in range(options.repeats)]
                later = ", ".join(f"{seconds:.2f}" for seconds, _ in results[1:])
                row = f"{results[0][0]:.2f} | {later} | {max(megabytes for _, megabytes in results):.0f}"
            except RuntimeError as error:
                row, has_failure = f"FAILED: {error} | |", True
            print(f"| `{command.name}` | {row} |", flush=True)
    sys.exit(has_failure)


if __name__ == "__main__":
    main()
