# Open: a full ring can cause an OOM kill of its script

**Found by** a review of the documented limits.

**Symptom.** By the code, a script that needs over half of its memory limit can be killed while the agent is slow. It was not reproduced.

**Cause.** The ring's pages count against the script's control group, and may take half of its limit.

**Fix.** Charging them to the agent was not attempted.

**Test.** None.
