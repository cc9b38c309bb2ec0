# The test of a generated fleet failed on a fast machine

**Found by** repeated runs of that test.

**Symptom.** Its setup failed in 5 of 11 runs on idle cores, because the index had fewer than three periods.

**Cause.** The last `Margin` of a run is not divided, and the scripts finished in little more than that.

**Fix.** The run now lasts for two margins after its last step, so that all steps lie in periods. The scripts, seeds and assertions are unchanged.

**Cost.** 3 s of test time.

**Later.** One more failure was reported without its output. It did not recur in 206 generated runs on three loaded cores, 32 of them with scripts, agents and stores stopped at random for up to 1 s.

**Test.** `TestGeneratedFleetReplaysInItsOrder` in `test/workers`.
