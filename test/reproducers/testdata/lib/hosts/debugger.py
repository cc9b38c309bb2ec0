"""Shared by the scenarios that count the stops of reprise debug."""
import re

from fleet import Fleet


def list_stops(fleet: Fleet, run: str, setup_commands: list[str], move: str, move_count: int) -> list[int]:
    """Returns the number N of each write of "marker N" before which one of move_count repetitions of move stops."""
    commands = [*setup_commands, *[move] * move_count]
    result = fleet.run_checked("debug", run, "--batch", *[word for command in commands for word in ("-e", command)])
    return [int(number) for number in re.findall(r" before .*marker (\d+)", result.stdout)]
