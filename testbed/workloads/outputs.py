"""Compares what a replay wrote with what the scripts wrote when they were recorded."""
import filecmp
from pathlib import Path
from typing import Container, Iterable

from .fleet import Fleet

STREAMS = ("stdout", "stderr")


def list_different_outputs(fleet: Fleet, output_directory: Path, script_names: Iterable[str]) -> list[str]:
    """Returns the streams of the scripts that differ in output_directory, or are missing there."""
    file_names = [f"{name}.{stream}" for name in script_names for stream in STREAMS]
    _, different, missing = filecmp.cmpfiles(output_directory, fleet.directory / "original", file_names, shallow=False)
    return different + missing


def list_different_endings(fleet: Fleet, output_directory: Path, script_names: Iterable[str],
                           running_names: Container[str] = ()) -> list[str]:
    """Is list_different_outputs for a replay from a cut: each stream must be a nonempty suffix.

    The replay of a script in running_names stopped before its end, so its streams must be substrings.
    """
    different = []
    for name, file_name in [(name, f"{name}.{stream}") for name in script_names for stream in STREAMS]:
        original, path = (fleet.directory / "original" / file_name).read_bytes(), output_directory / file_name
        replayed = path.read_bytes() if path.exists() else b""
        if name in running_names:
            is_expected = path.exists() and replayed in original
        else:
            is_expected = original.endswith(replayed) and bool(replayed) == bool(original)
        if not is_expected:
            different.append(file_name)
    return different
