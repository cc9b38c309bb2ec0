# logs reordered the output of threads

`logs` sorted writes by the time of their entry. A stream receives them in the order of its lock, which the shim records and only replay used.
Both now read `GetOutputInterval`. The sort also used the wall clock, so a clock that was set back reordered one host's lines; the monotonic clock now orders those.

Tests: `TestOutputOfThreadsIsInTheOrderOfTheStream` and `TestOutputKeepsItsOrderWhenTheClockIsSetBack`.
