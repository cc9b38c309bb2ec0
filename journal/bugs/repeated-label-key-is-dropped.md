# Of two labels with one key, only the last was saved

**Found by** an independent test of the commands.

**Symptom.** After `record --label device=sw1 --label device=sw2`, `ls --label device=sw1` did not list the run.

**Cause.** A registration has a map from key to value.

**Fix.** An earlier value is saved under the map key `KEY=VALUE`, which no label has, and a summary lists it as a label. Earlier releases still find the last value, and show the others with a final `=`.

**Rejected fix.** A usage error would keep a script from running whose launcher has worked so far.

**Test.** `TestEachValueOfARepeatedLabelSelectsTheRun`.
