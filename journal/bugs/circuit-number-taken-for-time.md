# Steps that differed in a ten-digit number expired early

**Found by** an independent test of the administrator's commands, by reading.

**Symptom.** In a job that outlasted the retention period, `circuit-1600000000` expired as a repetition of `circuit-1600000001`.

**Cause.** Any such number counted as a Unix time.

**Fix.** It counts only within 32 days of the script's start.

**Test.** `TestOnlyANumberNearTheScriptsTimeIsADate`.
