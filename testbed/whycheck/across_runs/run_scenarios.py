#!/usr/bin/python3
"""Records failures whose other side is in another run, after passing starts, and checks what `why` says about them.

Usage, as root: unshare --net run_scenarios.py record|explain BINARY DIRECTORY [PATTERN]

A scenario is a table in one of scenarios/*.toml. Each of its scripts starts in a run of its own:
  setup, unrecorded    not recorded. setup precedes every start of main, and unrecorded runs where culprit does
  main                 passes PASSING_COUNT times with different keys, and then fails
  neighbor             runs in the pause of every start of main, and so is no cause
  culprit              runs in the pause of the failing start. If it pauses too, it goes on after main has ended
  decoy                runs like culprit, and is no cause
  racers               two starts precede each start of main: in turn, or interleaved at their pause if main is to fail
With `is_worker`, main has no passing start. With `race_count`, so many pairs of racers precede each start.
The cause must be confirmed or consistent and match `expected`. No cause with such a grade may match `forbidden`.
"""
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import time
import tomllib
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PASSING_COUNT = int(os.environ.get("PASSING_COUNT", "20"))
LISTING = "The recording does not show whether that had an effect on it."
SYMPTOM_KINDS = ("unexpected_value", "external_write", "error", "timeout", "unknown_outcome")
SOURCE_DIRECTORY = Path(__file__).resolve().parent
CLIENTS = tomllib.loads((SOURCE_DIRECTORY / "clients.toml").read_text())
POSTGRESQL = "setpriv --reuid postgres --regid postgres --clear-groups /usr/lib/postgresql/15/bin/"
SLAPD_CONFIGURATION = """include /etc/ldap/schema/core.schema
modulepath /usr/lib/ldap
moduleload back_mdb
database mdb
dbnosync
suffix dc=fleet
rootdn cn=admin,dc=fleet
rootpw secret
directory .
"""
SERVER_COMMANDS = {
    389: "printf 'dn: dc=fleet\\nobjectClass: dcObject\\nobjectClass: organization\\no: fleet\\n' | "
         "slapadd -f slapd.conf && exec slapd -d 0 -f slapd.conf -h ldap://127.0.0.1",
    1883: "exec mosquitto",
    5432: f"{POSTGRESQL}initdb -N -A trust postgresql && exec {POSTGRESQL}postgres -D postgresql -k $PWD -F",
    6379: "exec redis-server --save ''",
    8080: f"exec /usr/bin/python3 {SOURCE_DIRECTORY}/peers.py",
    11211: "exec memcached -u root -l 127.0.0.1",
    11300: "exec beanstalkd -l 127.0.0.1",
    27017: "mkdir mongodb && exec mongod --dbpath mongodb --nounixsocket",
}

Scenario = dict[str, str]
Script = subprocess.Popen[str]


def start_script(name: str, scenario: Scenario, role: str, run: str, *arguments: str) -> Script:
    """Start one script of scenario, and return when it pauses or ends."""
    source = scenario[role]
    if source.startswith("#!"):
        path, interpreter, client = Path(name, role + ".sh"), "bash", CLIENTS["shell"]["common"]
    else:
        path, interpreter = Path(name, role + ".py"), "/usr/bin/python3"
        client = "".join(CLIENTS["python"][part] for part in ["common", *scenario["clients"].split()])
    if not path.exists():
        path.write_text(client + source + "\n")
    command = [interpreter, str(path.resolve()), *arguments]
    if role not in ("setup", "unrecorded"):
        command = ["reprise", "record", "--run", run, "--name", name if role == "main" else role, "--", *command]
    with open(Path(name, role + ".stderr"), "w") as stderr:
        script = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True,
                                  cwd=Path(name, "data"))
    assert script.stdout
    script.stdout.readline()
    return script


def finish_script(script: Script) -> int:
    script.communicate()
    return script.returncode


def record_start(name: str, scenario: Scenario, index: int) -> None:
    is_failing = index == PASSING_COUNT
    run = name if is_failing else f"{name}-{index}"
    key = f"{('ams', 'fra', 'lon')[index % 3]}-sw{zlib.crc32(run.encode()) % 100000}"
    if "setup" in scenario:
        finish_script(start_script(name, scenario, "setup", "", key))
    paused = []
    for number in range(1, 2 * int(scenario.get("race_count", "racers" in scenario)) + 1):
        paused.append(start_script(name, scenario, "racers", f"{run}-racer{number}", key, str(number)))
        while paused and (not is_failing or number % 2 == 0):
            finish_script(paused.pop())
    main_script = start_script(name, scenario, "main", run, key)
    for role in ("culprit", "unrecorded", "decoy", "neighbor") if is_failing else ("neighbor",):
        if role in scenario:
            paused.append(start_script(name, scenario, role, f"{run}-{role}", key))
    exit_status = finish_script(main_script)
    for script in paused:
        finish_script(script)
    if (exit_status != 0) != is_failing:
        print(f"{run} exited with {exit_status}: {Path(name, 'main.stderr').read_text()[-300:]}", flush=True)


def wait_for_port(port: int) -> None:
    for _ in range(300):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.1)
    sys.exit(f"no server listens on port {port}")


def record_scenarios(scenarios: dict[str, Scenario]) -> None:
    Path("servers").mkdir()
    Path("servers").chmod(0o777)
    Path("servers/slapd.conf").write_text(SLAPD_CONFIGURATION)
    with open("servers.log", "w") as log:
        servers = [subprocess.Popen(command, shell=True, cwd="servers", stdout=log, stderr=log)
                   for command in SERVER_COMMANDS.values()]
    try:
        for port in SERVER_COMMANDS:
            wait_for_port(port)
        for name, scenario in scenarios.items():
            Path(name, "data").mkdir(parents=True)
            if PASSING_COUNT > 0 and "is_worker" not in scenario:
                record_start(name, scenario, 0)
                with ThreadPoolExecutor(1 if "is_serial" in scenario else 3) as pool:
                    list(pool.map(lambda index: record_start(name, scenario, index), range(1, PASSING_COUNT)))
            record_start(name, scenario, PASSING_COUNT)
    finally:
        for server in servers:
            server.terminate()
            server.wait()
        shutil.rmtree("servers")


def check_explanation(name: str, scenario: Scenario) -> str:
    """Return "right", "listed" (the other side has no role), "unknown" or "wrong".

    The single sentences of the saved explanation still need to be read.
    """
    start_time = time.monotonic()
    output = subprocess.run(["reprise", "why", name, "--json", "--stacks=false"], stdout=subprocess.PIPE).stdout
    Path(name, "why.json").write_bytes(output)
    cause = json.loads(output or "{}").get("cause") or {"kind": "none", "confidence": "unconfirmed", "description": ""}
    attribution = " ".join(re.findall(r"This assumes that \S+ caused", cause.get("evidence", "")))
    is_lead = cause["confidence"] == "unconfirmed" and cause["kind"] != "external_write"
    text = "" if is_lead else f"{cause['kind']}: {cause['description']} {attribution}"
    grade = "right" if re.search(scenario["expected"], text) else "unknown"
    is_symptom = cause["kind"] in SYMPTOM_KINDS and LISTING in text and not attribution
    if grade == "right" and re.search("culprit|racer", scenario["expected"]) and is_symptom:
        grade = "listed"
    if "forbidden" in scenario and re.search(scenario["forbidden"], text or attribution):
        grade = "wrong"
    duration = time.monotonic() - start_time
    sys.stdout.write(f"{grade:8}{name:48}{duration:5.1f} s  {cause['kind']} ({cause['confidence']})\n")
    return grade


def main() -> None:
    action, binary, directory, pattern = (sys.argv[1:] + [""])[:4]
    scenarios = {name: scenario for path in sorted(SOURCE_DIRECTORY.glob("scenarios/*.toml"))
                 for name, scenario in tomllib.loads(path.read_text()).items() if re.search(pattern, name)}
    os.environ["PATH"] = f"{Path(binary).resolve().parent}:{os.environ['PATH']}:/usr/sbin"
    Path(directory).mkdir(exist_ok=True)
    os.chdir(directory)
    os.environ["REPRISE_HOME"] = str(Path("home").resolve())
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["reprise", "cluster", "up"], check=True, stdout=subprocess.DEVNULL)
    try:
        if action == "record":
            record_scenarios(scenarios)
        else:
            names = [name for name in scenarios if Path(name).exists()]
            with ThreadPoolExecutor(3) as pool:
                grades = list(pool.map(lambda name: check_explanation(name, scenarios[name]), names))
            print({grade: grades.count(grade) for grade in ("right", "listed", "unknown", "wrong")})
    finally:
        subprocess.run(["reprise", "cluster", "down"], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
