# A longer undecoded reply counted as reproduced

**Found by** an independent test of the connectors.

**Symptom.** A script read `vlan 10` and the end of the stream. The scratch agent sent three VLANs, and `--live` said `reproduced`.

**Cause.** The reply was cut to the recorded size, and nothing examined the rest after the last request.

**Fix.** If the script read the end of the stream, the scratch connection is read to its end too, and all of it is compared.

**Test.** `TestOpaqueReplyIsComparedToTheEndOfTheStream` in `internal/replay/live`.
