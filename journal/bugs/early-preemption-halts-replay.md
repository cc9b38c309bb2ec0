# Replay halted after a signal in a Perl loop

An independent test of [an earlier fix](early-signal-ends-later-sleep.md) found that a Perl script no longer replayed if its SIGCHLD handler printed a loop's counter.
The loop had no step, so the shim preempted it at an arbitrary instruction, whose registers recur in every iteration.

The agent now makes `Perl_pp_unstack` and `Perl_pp_nextstate` count as steps. The signal is still delivered during the loop, at a point that replay finds exactly. The recording lists the patched bytes, so the format is unchanged.

A Perl that does not export these functions gets no such steps, nor does one long operation such as a regular expression. Only Perl 5.36 was tested.
A loop of a million iterations took at best 26 ms both with and without the steps. The machine was shared, and runs varied by a factor of two.

An independent test of this fix found two omissions:

- `grep` and `map` can iterate without either function. `Perl_pp_grepwhile` and `Perl_pp_mapwhile` now count too.
- An agent that was upgraded while a script ran continued the earlier table of sites, which lacks Perl's steps. The table's version is now 8.

Tests: `TestHandlerThatReadsInterpreterLoopCounterReplays`, `TestServerIgnoresTableWithoutPerlSteps`.
