"""The bugs of the cron jobs. The other side of a failure follows from keys, times and output, without a recording."""
import dataclasses
import re

from .cron import Start
from .fleet import Fleet


@dataclasses.dataclass(frozen=True)
class Bug:
    name: str
    failing_script: str
    # A regular expression for the failure's standard error.
    message: str
    other_script: str


BUGS = (
    Bug("lost_update", "audit_trunks.py", r"VLAN (\d+) is missing from trunk (\d+)", "add_vlan.py"),
    Bug("emptied_cache", "render_config.py", r"KeyError: 'uplink'", "refresh_inventory.sh"),
    Bug("lock_timeout", "schedule_maintenance.py", r"lock timeout", "review_site.py"),
    Bug("half_applied_change", "check_link.py", r"MTU mismatch on link \d+: (.*), (.*)", "push_mtu.pl"),
    Bug("duplicate_allocation", "allocate_address.sh", r"(address \d+ of pool \d+) is already", "allocate_address.sh"),
    Bug("overwritten_description", "label_port.sh", r"was not applied", r"label_port.sh|reset_port.py"),
)


def list_overlapping_starts(start: Start, candidates: list[Start]) -> list[Start]:
    return [other for other in candidates
            if other.key == start.key and other.start_time < start.end_time and start.start_time < other.end_time]


def find_cause(fleet: Fleet, failure: Start, starts: list[Start]) -> tuple[Bug | None, list[Start]]:
    """Returns the bug of a failure, and the starts among which its other side is."""
    for bug in BUGS:
        match = re.search(bug.message, failure.read_output(fleet, "stderr"))
        if match and failure.script == bug.failing_script:
            others = [start for start in starts if start is not failure and re.match(bug.other_script, start.script)]
            return bug, select_other_starts(fleet, failure, bug, match, others)
    return None, []


def select_other_starts(fleet: Fleet, failure: Start, bug: Bug, match: re.Match[str],
                        candidates: list[Start]) -> list[Start]:
    def select_by_output(key: int, line: str) -> list[Start]:
        return [start for start in candidates if start.key == key and f"{line}\n" in start.read_output(fleet, "stdout")]

    if bug.name == "lost_update":
        overwritten, = select_by_output(int(match[2]), f"added VLAN {match[1]} to trunk {match[2]}")
        return list_overlapping_starts(overwritten, candidates)
    if bug.name == "half_applied_change":
        return [start for reply in match.groups()
                for start in select_by_output(failure.key, f"MTU {reply.split()[-1]}")]
    if bug.name == "duplicate_allocation":
        return select_by_output(failure.key, f"assigned {match[1]}")
    if bug.name == "lock_timeout":
        candidates = select_by_output(failure.key, "reviewed 60000 bytes")
    return list_overlapping_starts(failure, candidates)
