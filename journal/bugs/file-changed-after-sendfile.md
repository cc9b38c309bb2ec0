# Replay claimed exact output although the file had changed after sendfile

A review of the shim found it. A pipe refers to the file's pages, so a slow reader gets what was written there after the call. Replay printed the old bytes and reported `output_exact`.

The bytes cannot be recovered: a fast and a slow reader give identical recordings. Sending a private copy would make them known, but would change what the script's reader gets.
Replay now reports the output as inexact if any recorded process overwrites the file in place after the call, or maps it for writing. Appending and replacing the file do not count, since they leave the pages alone.
A later write by an unrecorded process leaves no trace in the recording, and stays undetected. An inherited memfd always counts, since its unrecorded creator still has it.
The scripts that `-p` leaves out are searched in their events, up to 5 million for each host; beyond that the output counts as inexact.
Marking every transfer from a file as inexact would cover both, but would be wrong for nearly every script that uses these calls.

Test: `TestFileChangedAfterSendfileIsReported`, in which a reader that waits for the script's end is the oracle. `TestFileChangedAfterSendfileByUnrecordedProcessIsReported` and `TestFileChangedAfterSendfileByOmittedProcessIsReported` cover the other writers.
