# One run blocked or killed the triage of all

An independent test of the limits found two cases. Twelve failures whose last line had 40 MB held back six small ones for over 45 s, and `failures` printed nothing in 20 s.
A rule's search of 12 million lines passed 1.5 GiB on every retry, so the run stayed `succeeded`.

About ten expressions ran over the whole line before it was cut. The search collected every line before it matched any, and only the compressed size of the run was bounded. A store had two readers for everything, with no timeout.

- A message has the first 4 KiB of its line, and a rule sees the first 1 MiB. The search keeps only the lines whose traceback is incomplete. It no longer stops after 4,096 distinct messages.
- Requests have four queues: failed scripts and searches, each short (1 minute) and long (20 minutes). A run that decodes to too much for a batch leaves it with an error of its own.
- `failures` waits 15 s for what no store has read, and then lists it as unread.

With the same scripts, the six reports now arrive after 7 s, and the 12 million lines mark their run within the limit.
Cost: a rule misses a match beyond 1 MiB of a line. A failure whose line exceeds 4 KiB may get another group than in 0.5.0.

Tests: `TestLongLineIsCutBeforeItIsSearched`, `TestSearchKeepsNoEarlierLinesAndFindsEveryTraceback` and `TestHungRequestsDelayNoSmallRunAndTimeOut`.
