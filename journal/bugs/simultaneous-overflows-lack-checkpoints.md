# After a pause of the agent, most scripts got no checkpoint

- **Found by:** independent test of replay.
- **Symptom:** 12 of 40 scripts that overflowed together had a checkpoint 6 s later, and the log said nothing about the others.
- **Cause:** the host allowed one request every 250 ms, and a checkpoint needs two. A process that ended first was dropped in silence.
- **Fix:** four attempts may be active, and one that is saved frees its slot at once. The log names a process that ends without its checkpoint.
- **Test:** `TestCheckpointsOfManyScriptsAreRequestedTogether`.
