# A busy uplink made an agent fail over for ever

**Found by** an independent test with shaped links.

**Symptom.** With three groups and 10 Mbit/s, a script of 15 MB was unsaved after 300 s, with a failover every 12 s.

**Cause.** A probe waits behind the uploads of its connection, so the receiving group looked down. Each failover sent the spool file again from its start.

**Fix.** The timeout of a probe does not pass while its connection transfers data. A link can be too slow for that to show, so repeated failovers of one upload also wait 2 s, 8 s, 32 s and so on. The script was then saved after 41 s, without a failover.

**Test.** `TestStoreThatReceivesAnUploadDoesNotCountAsDown` and `TestRepeatedFailoversLeaveTimeForAnUpload`.
