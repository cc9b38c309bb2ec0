# Open: `undecodable-stream-blocks-run-name`

**Found by** a review of the documented limits.

**Symptom.** Any agent's certificate can add a stream to any run. If that cannot be decoded, commands on the run's name fail, and name the certificate. `seal --exclude-agent` then gives a recording that opens by its ID.

**Cause.** A run has no owner, since scripts on any hosts may join it by its name, and the stores do not parse segments.

**Not attempted.** Limiting a certificate to some names is a new feature. Replacing such a stream by a gap unasked would let an older binary seal a loss into a run that a newer agent has recorded.

**Test.** `TestRunWithAnUndecodableStreamOpensByName` is expected to fail.
