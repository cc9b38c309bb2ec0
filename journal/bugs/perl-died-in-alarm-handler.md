# Open: a recorded Perl script died in its SIGALRM handler

It was seen once, and neither the script nor its recording was kept.

**Guess.** The shim defers signals. If it kept one past `alarm 0`, the handler's `die` would run outside its `eval`, or the default action would be back.
The code does not allow that: `alarm` and `setitimer` do not prepare a wait, so the handler precedes them, and `rt_sigaction` restarts while its signal is deferred.

**Attempts.** Three native and three recorded copies shared three cores.

| Workload | Recorded | Deaths, recorded and native |
|---|---|---|
| `eval` with `alarm` of 50 to 450 µs around computing, allocating, sorting, `s///e`, clock reads, `select` and `fork`; an interval timer; a handler from `POSIX::sigaction` | 27 scripts, 168,000 handled alarms | 0 and 0 |
| The repository's three Perl scripts with an alarm, reduced, and one with a `SIGCHLD` handler too | 24,000 processes | 0 and 0 |

Nothing shows that the shim caused it. A script whose `alarm` is a deadline dies in its handler on an overloaded machine with or without recording.
