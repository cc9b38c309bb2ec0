# services: snmp
# snmpget and snmpbulkwalk, whose request identifiers are random.
set -eo pipefail
export MIBS= SNMP_PERSISTENT_DIR=$PWD
mkdir cert_indexes
snmpget -v2c -c public -t 60 "$SNMP_AGENT" 1.3.6.1.2.1.1.3.0
snmpbulkwalk -v2c -c public -t 60 "$SNMP_AGENT" 1.3.6.1.2.1.11 | sort | sed -n 1,3p
echo "walked at $EPOCHREALTIME by $$"
