# A script went on writing after its alarm

An independent test of [an earlier fix](signal-lost-before-blocking-call.md) found that a Perl script wrote 15 of 40 commands after a signal that natively stops it first.
The signal had stayed deferred across every write, for the sake of Python's `input`. It now does so only across one unterminated line of output.

Test: `TestAtMostOneLineIsWrittenAfterSignal`.
