"""Record planted failures, run `reprise why` on each, and compare its answer with the true cause.

    /usr/bin/python3 testbed/whycheck/check.py --output-directory DIR 'races_*'

DIR receives a cluster home, and for each scenario NAME.run with the name of its run and NAME.txt with the text of
`why`. report.txt has the true cause and the complete text of `why` for every selected scenario. A scenario that has a
run is not recorded again. The printed verdict compares only the kind of the cause, so read the text before you count
it. `--validate` checks new scenarios without running `why`. It needs root, to start PostgreSQL as the user postgres.
"""
import argparse
import concurrent.futures
import contextlib
import fnmatch
import importlib
import inspect
import json
import os
import pathlib
import re
import shlex
import subprocess
import sys
import time
import tomllib
import zlib
from typing import Any

import services
from scenario import SLOT_SECONDS, Scenario

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
STARTUP_SECONDS = 4
ATTEMPT_COUNT = 3
# The headings of `why` that are not the words of their kind.
KINDS_BY_HEADING = {"half-applied change": "half_applied", "an error in the script": "script_error",
                    "another script's write": "observed_write", "a write by an unrecorded client": "external_write"}


class Checker:
    def __init__(self, binary: pathlib.Path, output_directory: pathlib.Path) -> None:
        self.binary = str(binary.resolve())
        self.output_directory = output_directory.resolve()
        self.environment = {"PATH": "/usr/bin:/bin", "LANG": "C.UTF-8", "PYTHONDONTWRITEBYTECODE": "1",
                            "REPRISE_HOME": str(self.output_directory / "home")}

    def run_reprise(self, *arguments: str, check: bool = True) -> str:
        return subprocess.run([self.binary, *arguments], env=self.environment, capture_output=True, text=True,
                              check=check).stdout

    def get_path(self, scenario: Scenario, suffix: str) -> pathlib.Path:
        return self.output_directory / (type(scenario).__name__ + suffix)

    def record_scenario(self, scenario: Scenario) -> None:
        """Record until `main` fails as planted and every other script passes."""
        if not self.get_path(scenario, ".run").exists():
            self.get_path(scenario, ".run").write_text(self.run_until_expected(scenario, is_control=False))

    def run_until_expected(self, scenario: Scenario, is_control: bool) -> str:
        """Return the name of a run with the expected results. In the control of a race, `main` must pass."""
        for attempt in range(1, ATTEMPT_COUNT + 1):
            run = f"r{os.urandom(4).hex()}"
            with contextlib.ExitStack() as stack:
                results = self.run_scripts(stack, scenario, run, services.start_backend(stack, scenario), is_control)
            with open(self.get_path(scenario, ".log"), "a") as log_file:
                print(json.dumps({"run": run, "control": is_control, "attempt": attempt, **results}), file=log_file)
            status, error = results["main"]
            must_pass = is_control and scenario.has_race
            is_expected = not status if must_pass else status and re.search(scenario.error, error)
            if is_expected and not any(result[0] for name, result in results.items() if name != "main"):
                return run
        raise RuntimeError(f"unexpected results of the {'control' if is_control else 'recording'}: {results}")

    def run_scripts(self, stack: contextlib.ExitStack, scenario: Scenario, run: str,
                    variables: dict[str, str], is_control: bool) -> dict[str, tuple[int, str]]:
        """Return the exit status and the end of the standard error of each script."""
        name = type(scenario).__name__
        directory = self.output_directory / "work" / run
        directory.mkdir(parents=True)
        environment = {**self.environment, **variables, "PGDATABASE": run, "PREFIX": "/" + run,
                       "HEARTBEAT": str(zlib.crc32(name.encode()) % 2)}
        create_state(scenario, directory, environment)
        if scenario.server:
            with open(directory / "server.log", "w") as log_file:
                server = subprocess.Popen(["bash", "-ec", scenario.server], env=environment, cwd=directory,
                                          stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
            stack.callback(server.wait)
            stack.callback(server.terminate)
        commands = {method[4:]: [sys.executable, str(SOURCE_DIRECTORY / "scenario.py"), scenario.__module__, name,
                                 method[4:]] for method in dir(scenario) if method.startswith("run_")}
        for script, text in {**scenario.shell, "monitor": ""}.items():
            (directory / f"{script}.sh").write_text(scenario.get_shell_prelude() + text)
            commands[script] = ["bash", f"{script}.sh"]
        start_time = time.time() + STARTUP_SECONDS
        processes = {}
        for script, command in commands.items():
            if is_control and script not in ("main", "monitor", *scenario.bystanders, *scenario.control_slots):
                continue
            delay = scenario.control_slots.get(script, 0) * SLOT_SECONDS if is_control else 0
            environment["START_MICROSECONDS"] = str(int((start_time + delay) * 1e6))
            if not is_control and script not in scenario.unrecorded:
                script_run = run + "-other" if script in scenario.other_run else run
                command = [self.binary, "record", "--required", "--run", script_run, "--name", script, "--", *command]
            with open(directory / f"{script}.stderr", "w") as error_file:
                processes[script] = subprocess.Popen(command, env=environment, cwd=directory, stderr=error_file,
                                                     stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        return {script: (process.wait(), (directory / f"{script}.stderr").read_text()[-2000:])
                for script, process in processes.items()}

    def check_scenario(self, scenario: Scenario, arguments: argparse.Namespace) -> tuple[str, str]:
        """Return a summary line and the text of `why`, which is empty if `why` did not run."""
        name = type(scenario).__name__
        try:
            self.record_scenario(scenario)
            if arguments.validate:
                self.run_until_expected(scenario, is_control=True)
        except (RuntimeError, subprocess.CalledProcessError) as error:
            return f"{name}: NOT PLANTED: {error} {getattr(error, 'stderr', '')}", ""
        run = self.get_path(scenario, ".run").read_text()
        if arguments.validate or arguments.record_only:
            return f"{name}: recorded as {run}", ""
        start_time = time.monotonic()
        text = subprocess.run([self.binary, "why", run], env=self.environment, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True, errors="replace").stdout
        duration = time.monotonic() - start_time
        match = re.search(r"^\w+ cause: (.*) \((\w+)\)$", text, re.MULTILINE)
        kind, confidence = (match[1], match[2]) if match else ("none", "unconfirmed")
        kind = KINDS_BY_HEADING.get(kind, re.sub("[ -]", "_", kind))
        if confidence == "unconfirmed":
            verdict = "unsure"
        else:
            verdict = "right" if kind in scenario.kinds.split() else "wrong"
        summary = f"{name}: {verdict}: {kind} ({confidence}), {duration:.1f} s, replay {self.check_replay(text)}"
        self.get_path(scenario, ".txt").write_text(format_result(scenario, summary, text))
        return summary, text

    def check_replay(self, text: str) -> str:
        """Run the replay command that `text` suggests, and report whether `main` fails in it."""
        match = re.search(r"^Replay it: +reprise (.*)$", text, re.MULTILINE)
        if not match:
            return "NOT SUGGESTED"
        report = json.loads(self.run_reprise(*shlex.split(match[1]), "--json", check=False) or "{}")
        has_failed = any(process["process"] == "main" and process.get("exit_status") != 0
                         for process in report.get("processes", []))
        return "reaches the failure" if has_failed and report["status"] == "reproduced" else "MISSES THE FAILURE"


def format_result(scenario: Scenario, summary: str, text: str) -> str:
    return (f"===== {summary}\nModule: {scenario.__module__}. Race: {'yes' if scenario.has_race else 'no'}.\n"
            f"True cause: {inspect.getdoc(scenario)}\n\n{text}\n")


def create_state(scenario: Scenario, directory: pathlib.Path, environment: dict[str, str]) -> None:
    database = environment["PGDATABASE"]
    commands = [["redis-cli", "-p", environment["REDIS_PORT"], "set", *item] for item in scenario.redis_values.items()]
    commands += [["etcdctl", "put", f"/{database}/{key}", value] for key, value in scenario.etcd_values.items()]
    if scenario.postgres:
        commands += [["psql", "-d", "postgres", "-c", f"CREATE DATABASE {database}"], ["psql", "-c", scenario.postgres]]
    if scenario.mysql:
        commands += [["mariadb", "-e", f"CREATE DATABASE {database}; USE {database}; {scenario.mysql}"]]
    for command in commands:
        subprocess.run(command, env=environment, check=True, capture_output=True)
    for path, content in scenario.files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(content)
    subprocess.run(["bash", "-ec", scenario.setup], env=environment, cwd=directory, check=True, capture_output=True)


def load_scenarios(module_glob: str, name_pattern: str, set_glob: str) -> list[Any]:
    """Return the scenarios that pass all filters. Only their modules are imported, since some need further packages."""
    sets = tomllib.loads((SOURCE_DIRECTORY / "sets.toml").read_text())
    members = {name for set_name in fnmatch.filter(sets, set_glob) for name in sets[set_name].split()}
    classes = [getattr(importlib.import_module(path.stem), name)
               for path in sorted(SOURCE_DIRECTORY.glob(module_glob + ".py"))
               for name in re.findall(r"^class (\w+)\(", path.read_text(), re.MULTILINE)
               if (not set_glob or name in members) and re.search(name_pattern, name)]
    return [value() for value in classes if issubclass(value, Scenario) and value.error]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("modules", nargs="?", default="*", help="a glob of the modules that hold the scenarios")
    parser.add_argument("--set", default="", help="a glob that selects scenarios by their set in sets.toml")
    parser.add_argument("--only", default="", help="a regular expression that selects scenarios by name")
    parser.add_argument("--reprise", type=pathlib.Path, default=pathlib.Path("bin/reprise"))
    parser.add_argument("--output-directory", type=pathlib.Path, required=True)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--record-only", action="store_true", help="plant the failures without running why")
    parser.add_argument("--validate", action="store_true", help="like --record-only, and run each control too")
    arguments = parser.parse_args()
    scenarios = load_scenarios(arguments.modules, arguments.only, arguments.set)
    checker = Checker(arguments.reprise, arguments.output_directory)
    with contextlib.ExitStack() as stack:
        checker.run_reprise("cluster", "up")
        stack.callback(checker.run_reprise, "cluster", "down")
        checker.environment.update(services.start_databases(stack))
        report_file = stack.enter_context(open(checker.output_directory / "report.txt", "w"))
        with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
            results = executor.map(lambda item: checker.check_scenario(item, arguments), scenarios)
            for scenario, (summary, text) in zip(scenarios, results):
                print(summary, flush=True)
                print(format_result(scenario, summary, text), file=report_file, flush=True)


if __name__ == "__main__":
    main()
