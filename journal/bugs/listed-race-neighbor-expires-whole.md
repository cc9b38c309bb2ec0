# A job expired although `ls` showed it as kept

**Found by** independent test of the administrator's commands.

**How it showed.** A run failed between two steps of a job that had one script name. `ls` showed the job as kept with it, and it expired.

**Cause.** The listing compared the lifetime of the run, and expiry only those of its starts.

**Fix.** A run that a failure keeps loses only its repetitions.

**Test.** `TestJobStaysWithAFailureBetweenTwoStepsOfOneName`.
