# A child that SIGTERM killed as it started was recorded as killed by SIGKILL

An independent test of the client found this for 20 of 20 children that a script terminated right after starting them.

The agent took any end without a status for SIGKILL, since the shim notes all other signals. During an exec it has no handlers.
The shim now marks such periods in its chunk. The status is then the one that the parent received, or unknown.

Test: `TestSignalDuringExecIsNotRecordedAsSIGKILL`.
