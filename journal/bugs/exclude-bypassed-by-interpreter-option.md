# An interpreter's option defeated `recording.exclude`

**Found by** an independent test of the operator's tools.

**Symptom.** `python3 -W ignore rotate_keys.py` was recorded under the name `ignore`, although the policy excluded `rotate_keys*`.

**Cause.** The script was the first argument without a leading `-`. `-e` also ended the search for every interpreter, so `bash -e rotate_keys.sh` was named `bash`.

**Fix.** Each interpreter has its own options that take a value, also inside a group such as `-euo`.

**Cost.** Such scripts, and those of `ksh` and `zsh`, get another default name.

**Failed attempts.** The first version named `bash -lc PATH` after the shell, which recorded a script that had been excluded. An independent check of the fix found that.

**Test.** `TestNameSkipsOptionsOfInterpreter` in `internal/capture/launch`.
