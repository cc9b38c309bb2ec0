# Passwords of most SNMP and MySQL tools were shown

**Found by** an independent test of the operator's tools.

**Symptom.** `ps` and `dump` showed the community of `snmpbulkget`, and the passwords of `mysqldump` and `curl -sku`.

**Cause.** The list had four SNMP tools and one MySQL tool, and bundled options were not split.

**Fix.** The list has both families, curl's flags without a value are skipped, and `TACACS_KEY` and `RADIUS_KEY` are secret at any length.

**Cost.** None was measured.

**Test.** `TestPasswordOptionsOfRelatedPrograms`.
