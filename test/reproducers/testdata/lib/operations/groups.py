"""Replaces the disks of one group by the documented procedure."""
from fleet import Fleet


def replace_group(fleet: Fleet, group_index: int, backup_directory: str | None = None) -> None:
    """Empties the three stores of the group, and copies its part of backup_directory, if any, into the first."""
    names = fleet.groups[group_index]
    for name in names:
        fleet.stop_node(name)
    for name in names:
        is_restored = backup_directory and name == names[0]
        fleet.replace_data_directory(name, f"{backup_directory}/group{group_index + 1}" if is_restored else None)
    for name in names:
        fleet.start_node(name)
    fleet.wait_until_ready(*names)
