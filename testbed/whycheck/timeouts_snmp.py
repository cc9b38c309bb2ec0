"""Timeouts in which another client takes part, with SNMP."""
import daemons
from fixtures import WAIT
from fleet import FleetScenario
from operations import NetworkScenario
from scenario import Scenario


class SlowSensorOidStallsSnmpd(NetworkScenario):
    """sensors queries an OID whose handler blocks the single thread of snmpd, so main's snmpget times out."""
    kinds, error, server = WAIT, "Timeout", daemons.SNMP_SERVER
    files = {"sensor.sh": "sleep 3; echo $2; echo integer; echo 41\n"}
    setup = 'printf "rocommunity public 127.0.0.1\\npass .1.3.6.1.4.1.8072.9 /bin/sh $PWD/sensor.sh\\n" >snmpd.conf'
    shell = {"sensors": f"wait_slot 1; snmpget -t 8 -r 0 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.4.1.8072.9.1",
             "main": f"wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0"}


class SnmpAgentBlockedByExtend(FleetScenario):
    """optics queries a slow `extend` script, which blocks the single-threaded snmpd, so main's GET times out."""
    kinds, error = "timeout lock_wait", "marked as down"
    files = {"snmpd.conf": "rocommunity public 127.0.0.1\nextend dom /bin/sleep 3\n"}
    server = daemons.SNMP_SERVER
    shell = {"optics": f"wait_slot 1; snmpget -t 8 -c public {daemons.SNMP_OPTIONS} "
                       "1.3.6.1.4.1.8072.1.3.2.3.1.1.3.100.111.109",
             "main": f"""wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 \\
2>/dev/null || {{ call_redis set state:edge1 down; exit_with_error 'device was marked as down'; }}"""}


class SnmpExtensionBlocksAgent(NetworkScenario):
    """optics reads a slow `extend` entry that occupies snmpd, so main's GET of the uptime gets no response."""
    kinds, error, server = "timeout lock_wait", "device marked down", daemons.SNMP_SERVER
    files = {"snmpd.conf": "rocommunity public 127.0.0.1\nextend o /bin/sleep 3\n"}
    shell = {"optics": f"wait_slot 1; snmpget -t 8 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.4.1.8072.1.3.2.3.1.1.1.111",
             "main": f"""wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 ||
exit_with_error 'device marked down'"""}


class SNMPAgentBusyWithOptics(Scenario):
    """optics requests an OID whose handler blocks the single-threaded snmpd, so main's snmpget times out."""
    kinds, error = "timeout lock_wait", "node marked down"
    files = {"snmpd.conf": "rocommunity lab 127.0.0.1\npass .1.3.6.1.4.1.8072.9999 /bin/sh optics_handler\n",
             "optics_handler": 'sleep 3.5; echo "$2"; echo integer; echo 7\n'}
    setup = 'sed -i "s|optics_handler|$PWD/&|" snmpd.conf'
    server = daemons.SNMP_SERVER
    shell = {"optics": f"wait_slot 0; snmpget -c lab -t 9 -r 0 {daemons.SNMP_OPTIONS} .1.3.6.1.4.1.8072.9999.1",
             "main": f"wait_slot 4; snmpget -c lab -t 0.5 -r 1 {daemons.SNMP_OPTIONS} .1.3.6.1.2.1.1.3.0 2>/dev/null "
                     "|| exit_with_error 'node marked down'"}
