# A Lua script wrote other data in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** a script branched on `TTL`, or stored the result of `SPOP`, and returned a constant. The replay said `reproduced` with other data in the scratch server.
- **Cause:** the script saw the postponed deadline, and choices of the server inside a script were not considered.
- **Fix:** a prelude makes `TTL`, `PTTL` and the options `GT` and `LT` use the time that was left at the recorded send. The recording lacks a hidden random choice, generated ID or time, so a writing script with one makes the status `undecided`.
- **Rejected:** also translating `EXPIRETIME`. A script that copies its result with `EXPIREAT` would then delete the key.
- **Cost:** the status is also `undecided` if the choice happened to be the same, or was on a path that the reply does not rule out.
- **Limits:** the time to live is exact only to the duration of the request. `FCALL`, absolute deadlines inside a script, and a script that failed with its hash in the error are sent unchanged.
- **Tests:** `TestScriptSeesTheRecordedTimeToLive`, `TestScriptThatHidesAChoiceLeavesTheStateUndecided`.
