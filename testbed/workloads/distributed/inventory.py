"""The list of machines."""
import collections
import dataclasses
import socket
from pathlib import Path

from ..services import DEVICE_COUNT, ROUTER_COUNT, Layout

ROLES = ("store", "host", "services", "worker", "engineer")
MAX_DEFAULT_SITE_COUNT = 20


@dataclasses.dataclass
class Inventory:
    # For each role, the addresses by node name. The nodes are numbered in the order of the list: store1, store2...
    addresses: dict[str, dict[str, str]]

    def list_nodes(self, role: str) -> list[str]:
        return list(self.addresses[role])

    def find_node(self, address: str) -> tuple[str, str]:
        """Returns the role and the node name."""
        for role, addresses in self.addresses.items():
            for node in addresses:
                if addresses[node] == address:
                    return role, node
        raise ValueError(f"the list of machines has no address {address!r}")

    def get_default_site_count(self) -> int:
        return min(MAX_DEFAULT_SITE_COUNT, len(self.addresses["host"]))

    def get_api_host(self) -> str:
        return self.addresses["services"]["services1"]

    def resolve_layout(self) -> Layout:
        """Redis is on the last machine of the services, and all others are on the first."""
        hosts = list(map(socket.gethostbyname, self.addresses["services"].values()))
        return Layout(hosts[0], hosts[-1], self.get_api_host(),
                      [(hosts[0], 8300 + index) for index in range(DEVICE_COUNT)],
                      [(hosts[0], 2200 + index) for index in range(ROUTER_COUNT)], listen_host="0.0.0.0")


def read_inventory(path: Path) -> Inventory:
    """Each line is ROLE ADDRESS..., and # starts a comment."""
    addresses: dict[str, dict[str, str]] = {role: {} for role in ROLES}
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        if not (words := line.partition("#")[0].split()):
            continue
        if (role := words[0].lower()) not in ROLES or len(words) < 2:
            raise ValueError(f"{path}:{line_number}: expected ROLE ADDRESS..., with a role in {ROLES}")
        for address in words[1:]:
            addresses[role][f"{role}{len(addresses[role]) + 1}"] = address
    counts = {role: len(nodes) for role, nodes in addresses.items()}
    if not (counts["store"] and counts["store"] % 3 == 0 and counts["host"] >= 2 and counts["services"] in (1, 2)
            and counts["engineer"]):
        raise ValueError(f"{path} has {counts}; expected stores in threes, at least 2 hosts, 1 or 2 machines for the"
                         " services and at least 1 engineer")
    uses = collections.Counter(address for nodes in addresses.values() for address in nodes.values())
    if repeated := [address for address, count in uses.items() if count > 1]:
        raise ValueError(f"{path} lists {repeated} more than once")
    return Inventory(addresses)
