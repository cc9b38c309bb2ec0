# A Lua script saw a postponed deadline in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** a script that read `TTL` and then failed, or that read `EXPIRETIME`, was `reproduced` with a false state. One that took `GT` from `ARGV` diverged.
- **Cause:** a failed script got no prelude, since its error has its hash. The prelude did not cover `EXPIRETIME`, and only literals selected it.
- **Fix:** these scripts get the prelude. The error of a script with another hash is compared without hashes and line numbers. A hidden result of `PEXPIRETIME` makes the status `undecided`, since it is exact only to the latency of a request.
- **Test:** `TestFailedOrParameterizedScriptSeesTheRecordedDeadline`.
