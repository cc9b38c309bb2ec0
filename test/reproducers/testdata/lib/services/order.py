"""Records a cause in one script and its effect in another, and checks their order in the output of a replay."""
from harness import Client, Workspace, check_setup

# Computation without system calls takes real time in a replay, so a script without a gate overtakes it.
BUSY_LOOP = "for _ in range(25_000_000): pass"


def run_cause(client: Client, source: str, expected: str | None = None) -> str:
    """The client prints CAUSE before it executes source."""
    client.run_step(BUSY_LOOP)
    client.run_step("'CAUSE'")
    result = client.run_step(source, expected)
    print(f"  cause:  {source} -> {result}")
    return result


def run_effect(client: Client, source: str, expected: str | None = None) -> str:
    """The client prints EFFECT after source has returned expected."""
    result = client.run_step(source, expected)
    client.run_step("'EFFECT'")
    print(f"  effect: {source} -> {result}")
    return result


def format_edge(edge: dict) -> str:
    return " ".join(str(edge.get(name, "")) for name in ("from", "to", "rule", "confidence", "channel", "key", "assumptions"))


def list_edges_between_scripts(workspace: Workspace, run_name: str) -> list[dict]:
    def get_script(access: str) -> str:
        return access.rsplit(":", 1)[0].split("/")[0]
    return [edge for edge in workspace.read_json("edges", run_name) if not edge.get("rejected") and get_script(edge["from"]) != get_script(edge["to"])]


def check_replay_order(workspace: Workspace, run_name: str, clients: list[Client]) -> tuple[bool, str]:
    """Returns (is_right, actual). A replay that halts, or that prints CAUSE before EFFECT, is right."""
    for client in clients:
        client.stop_process()
    edges = list_edges_between_scripts(workspace, run_name)
    for edge in edges[:10]:
        print("  edge", format_edge(edge))
    replay = workspace.run_reprise("replay", run_name)
    if replay.returncode != 0:
        check_setup(replay.returncode in (1, 3), f"replay exited with {replay.returncode}: {replay.stderr[-300:]}")
        return True, f"replay halted with status {replay.returncode}"
    cause_offset, effect_offset = replay.stdout.find("CAUSE"), replay.stdout.find("EFFECT")
    check_setup(min(cause_offset, effect_offset) >= 0, "the replay's output lacks a marker")
    is_right = cause_offset < effect_offset
    return is_right, f"{len(edges)} edges between the scripts; replay says reproduced and shows the effect {'after' if is_right else 'before'} its cause"


def start_two_clients(workspace: Workspace, run_name: str, setup_source: str) -> list[Client]:
    return [workspace.start_client(run_name, name, setup_source) for name in ("first", "second")]
