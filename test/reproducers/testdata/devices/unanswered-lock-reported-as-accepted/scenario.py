import json

from harness import IS_CONTROL, run_scenario
from netconf_device import format_edit, format_error, start_device
from order import RecordedOrder

LOCK, UNLOCK = [f"send_call('<{name}><target><candidate/></target></{name}>')" for name in ("lock", "unlock")]
calls = []


def answer_call(connection, call):
    """The second lock is denied because the first is held, and the third because the candidate is modified (RFC 6241, section 7.5)."""
    calls.append(call)
    if "<lock" not in call or len(calls) == 1:
        return "<ok/>"
    if len(calls) > 2:
        return format_error("lock-denied", "configuration database modified")
    if not IS_CONTROL:
        connection.recv(1)  # until the client has timed out and closed
    return format_error("lock-denied", "the lock is held")


def check_scenario(workspace):
    source = start_device(answer_call)
    editor, bystander, victim = [workspace.start_client("run", name, source) for name in ("editor", "bystander", "victim")]
    editor.run_step(LOCK, "<ok/>")
    bystander.run_step(f"device.settimeout({30 if IS_CONTROL else 1})")
    bystander.run_step(LOCK, "lock-denied" if IS_CONTROL else "TimeoutError")
    bystander.stop_process()
    editor.run_step(UNLOCK, "<ok/>")
    editor.run_step(f"send_call({format_edit('<mtu>9000</mtu>').replace('running', 'candidate')!r})", "<ok/>")
    victim.start_step(f"import sys; b'<ok/>' in {LOCK} or sys.exit('cannot lock')")
    victim.stop_process()
    editor.stop_process()
    order = RecordedOrder(workspace, "run", workspace.read_json("peers", "run")[0]["peer"].split(":")[1])
    reversed_edges = order.list_confident_edges(order.find_access("editor", "unlock"), order.find_access("bystander", "lock"))
    description = (json.loads(workspace.run_reprise("why", "run", "--json").stdout).get("cause") or {}).get("description", "")
    return not reversed_edges and "bystander" not in description, "no reversed edge, and a cause without bystander", f"{reversed_edges}, {description!r}"


run_scenario(check_scenario)
