# Replay halted after a signal in Perl's s///ge

An independent test of the commands found that a script did not replay if its SIGCHLD handler printed a counter that a long substitution incremented. That loop had no step.

`Perl_pp_substcont` now counts as one, and the table of sites has version 9.

Test: `TestHandlerThatReadsInterpreterLoopCounterReplays/perl-substitution`.
