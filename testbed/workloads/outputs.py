"""Compares what a replay wrote with what the scripts wrote when they were recorded."""
import filecmp
from pathlib import Path
from typing import Iterable

from .fleet import Fleet

STREAMS = ("stdout", "stderr")


def list_different_outputs(fleet: Fleet, output_directory: Path, script_names: Iterable[str]) -> list[str]:
    """Returns the streams of the scripts that differ in output_directory, or are missing there."""
    file_names = [f"{name}.{stream}" for name in script_names for stream in STREAMS]
    _, different, missing = filecmp.cmpfiles(output_directory, fleet.directory / "original", file_names, shallow=False)
    return different + missing
