# A run that was removed while its spool was being resent came back

Found by the independent test of the stores. The run returned with 195 MiB of payload, was listed as `lost`, and never expired.

**Cause.** A restarted agent saves a script's end from its ring before the spool, so `rm` took the script for finished and saved no tombstone for its remainder. The agent checked for a removal
only when it queued the files, and continued in a new stream after the rejection.

**Fix.** `rm` also saves that tombstone for a script with missing events. The agent checks its recovered files again after a rejection, and discards them.

**Test.** `TestSpooledMiddleOfARemovedScriptIsRemoved`.
