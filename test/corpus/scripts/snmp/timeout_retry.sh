# services: snmp
# The agent ignores an unknown community, so the request is retried and times out.
export MIBS= SNMP_PERSISTENT_DIR=$PWD
mkdir cert_indexes
snmpget -v2c -c "unknown$RANDOM" -t 0.03 -r 2 "$SNMP_AGENT" 1.3.6.1.2.1.1.3.0
echo "status $? at $EPOCHREALTIME"
