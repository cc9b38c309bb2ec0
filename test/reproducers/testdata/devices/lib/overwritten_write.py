"""Records a script that writes 1500 and checks it after another has written 9000, and asks why for the cause."""
import json
import os

from harness import check_setup


def list_findings(workspace, write_source, check_source):
    """write_source is shell code that writes $1. Returns (kind, confidence) of the cause and of each suspect."""
    os.mkfifo(workspace.get_path("barrier"))
    command = ["sh", "-c", f"{write_source}; cat barrier; {check_source} || exit 1", "sh", "1500"]
    first = workspace.start_process([workspace.binary, "record", "--required", "--run", "run", "--name", "first", "--", *command])
    with open(workspace.get_path("barrier"), "w"):
        workspace.record_command("run", "second", ["sh", "-c", write_source, "sh", "9000"])
    check_setup(first.wait(30) == 1, "the first script did not fail")
    print(workspace.run_reprise("why", "run").stdout)
    explanation = json.loads(workspace.run_reprise("why", "run", "--json").stdout)
    return [(finding["kind"], finding["confidence"]) for finding in [explanation.get("cause"), *(explanation.get("suspects") or [])] if finding]


def check_race_is_named(workspace, write_source, check_source):
    workspace.run_checked(["sh", "-c", f"{write_source}; {check_source}", "sh", "1500"])  # it passes without the race
    findings = list_findings(workspace, write_source, check_source)
    is_named = any(kind == "overwritten_write" and confidence != "refuted" for kind, confidence in findings)
    return is_named, "an overwritten write that is not refuted", findings
