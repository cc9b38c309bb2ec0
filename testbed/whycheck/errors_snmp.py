"""Failures in which no second client takes part, with SNMP."""
import daemons
from fixtures import SoloScenario
from fleet import FleetScenario
from operations import NetworkScenario
from scenario import Scenario


class SnmpAgentStoppedOnPdu(SoloScenario):
    """No SNMP agent listens on the port, so all of main's requests time out."""
    kinds, error = "timeout network_error", "power reading unavailable"
    shell = {"main": f"""wait_slot 2; call_api PUT /polls/pdu1 '{{}}'
snmpget -t 0.4 -r 2 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 2>>jobs.log ||
exit_with_error 'power reading unavailable'"""}


class SnmpWrongCommunity(FleetScenario):
    """The inventory has an outdated community string, so the agent drops main's SNMP requests and they time out."""
    kinds, error, has_race = "timeout", "device did not respond to polling", False
    files, server = {"snmpd.conf": "rocommunity current 127.0.0.1\n"}, daemons.SNMP_SERVER
    documents = {"/devices/2": {"community": "retired"}}
    shell = {"main": f"""community=$(call_api GET /devices/2 | jq -r .community); wait_slot 2
snmpwalk -t 0.5 -r 2 -c "$community" {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1 2>/dev/null ||
exit_with_error 'device did not respond to polling'"""}


class SnmpCommunityIgnored(NetworkScenario):
    """main uses a retired community, so snmpd drops its requests and they time out."""
    kinds, error, has_race, server = "timeout", "Timeout", False, daemons.SNMP_SERVER
    files = {"snmpd.conf": "rocommunity current 127.0.0.1\n", "community": "retired"}
    shell = {"main": f"""wait_slot 2
snmpget -t 0.4 -r 2 -c "$(<community)" {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.5.0"""}


class SNMPCommunityRetired(Scenario):
    """snmpd ignores main's retired community, so snmpget times out. grapher's requests are answered and irrelevant."""
    kinds, error, has_race = "timeout", "no counters", False
    files = {"snmpd.conf": "rocommunity current 127.0.0.1\n"}
    server = daemons.SNMP_SERVER
    shell = {"grapher": f"for slot in 1 3 5; do wait_slot $slot; snmpget -c current {daemons.SNMP_OPTIONS} "
                        ".1.3.6.1.2.1.1.3.0; done",
             "main": f"wait_slot 2; snmpget -c retired -t 0.5 -r 1 {daemons.SNMP_OPTIONS} .1.3.6.1.2.1.1.3.0 "
                     "2>/dev/null || exit_with_error 'no counters were collected'"}
