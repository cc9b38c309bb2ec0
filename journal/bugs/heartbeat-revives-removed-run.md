# A heartbeat made a removed run reappear in `ls`

- **Found by:** the fault scenario `removal`, in one of five full CI runs.
- **Symptom:** a removed run was listed again, with no script, for its retention period.
- **Cause:** an agent whose stream is rejected continues in a new one. Here that received one segment without events. `findRemovedScripts` looks for the tombstones of a run's scripts, so it found none.
- **Fix:** for a run without scripts, it looks for the tombstones that say that the name was removed. The stream is deleted once it is sealed, as it already was beside a removed script.
- **Failed attempt:** undoing the [removal of repeated ends](repeated-end-revives-removed-run.md), before the stream was decoded. That was not the cause.
- **Cost:** one more request for such a run. It can be listed until it is sealed.
- **Test:** `TestStreamWithoutScriptsRevivesNoRemovedRun`.
