"""Races and half-applied changes, with SNMP."""
import daemons
from fleet import FleetScenario
from operations import NetworkScenario


class OperatorOverwritesSnmpLocation(NetworkScenario):
    """An unrecorded operator sets sysLocation between main's snmpset and its verification."""
    kinds, error, unrecorded = "external_write overwritten_write", "audit mismatch", ("operator",)
    server, files = daemons.SNMP_SERVER, {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}
    target = f"-c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0"
    shell = {"operator": f"wait_slot 4; snmpset {target} s lab",
             "main": f"""wait_slot 1; snmpset {target} s rack12; call_api PUT /moves/3 '{{}}'
wait_slot 7; [[ $(snmpget {target}) == *rack12* ]] || exit_with_error 'audit mismatch'"""}


class SnmpSetOverwritten(FleetScenario):
    """assets sets sysLocation back to the inventory's old value between main's SET and its verifying GET."""
    kinds, error = "overwritten_write lost_update", "relocation did not take effect"
    files, server = {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}, daemons.SNMP_SERVER
    documents = {"/assets/4": {"rack": "R12"}}
    shell = {"assets": f"""rack=$(call_api GET /assets/4 | jq -r .rack); wait_slot 4
snmpset -c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0 s "$rack" """,
             "main": f"""wait_slot 1; snmpset -c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0 s R40
call_api PATCH /assets/4 '{{"rack": "R40"}}'; wait_slot 8
snmpget -c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0 | grep -q R40 ||
exit_with_error 'relocation did not take effect'"""}


class SnmpRowIndexCreatedFirst(NetworkScenario):
    """traps creates the table row whose index main found free, so the agent rejects main's creation of that row."""
    kinds, error, server = "check_then_insert check_then_act", "target was refused", daemons.SNMP_SERVER
    files = {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}
    shell = {name: f"""column=1.3.6.1.6.3.12.1.3.1.7; index=97; wait_slot 1
while [[ $(snmpget -c private {daemons.SNMP_OPTIONS} $column.$index) == [0-9] ]]; do index=$((index + 1)); done
wait_slot {slot}; snmpset -c private {daemons.SNMP_OPTIONS} $column.$index i 5 2>{name}.log ||
exit_with_error 'target was refused'""" for name, slot in (("traps", 4), ("main", 7))}
