"""Compares what a replay wrote with what the scripts wrote when they were recorded.

A Digest stands for a replayed stream, so that the comparison can take place on another machine.
"""
import filecmp
import hashlib
from pathlib import Path
from typing import Iterable

from .machine import Machine

STREAMS = ("stdout", "stderr")
HEAD_SIZE = 48
# The size of the bytes, their hash, and their first HEAD_SIZE bytes as Latin-1.
Digest = tuple[int, str, str]


def list_different_outputs(machine: Machine, output_directory: Path, script_names: Iterable[str]) -> list[str]:
    """Returns the streams of the scripts that differ in output_directory, or are missing there."""
    file_names = [f"{name}.{stream}" for name in script_names for stream in STREAMS]
    original_directory = machine.directory / "original"
    _, different, missing = filecmp.cmpfiles(output_directory, original_directory, file_names, shallow=False)
    return different + missing


def compute_hash(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=12).hexdigest()


def compute_digest(data: bytes) -> Digest:
    return len(data), compute_hash(data), data[:HEAD_SIZE].decode("latin-1")


def compute_digests(output_directory: Path) -> dict[str, Digest]:
    return {path.name: compute_digest(path.read_bytes()) for path in output_directory.glob("*.std*")}


def is_part_of(original: bytes, digest: Digest | None, min_end: int, may_skip_start: bool = False) -> bool:
    """Reports whether digest is that of original[start:end], with end >= min_end, and start 0 unless may_skip_start."""
    if digest is None:
        return False
    size, expected_hash, head = digest
    start = max(0, min_end - size) if may_skip_start else 0
    while (start := original.find(head.encode("latin-1"), start)) == 0 or may_skip_start and start > 0:
        if min_end <= start + size <= len(original) and compute_hash(original[start:start + size]) == expected_hash:
            return True
        start += 1
    return False
