# `GOMEMLIMIT` and `GODEBUG` affected `record`

An independent test of the client saw `GOMEMLIMIT=1G` abort `record`, so that the command never ran, and `GODEBUG=inittrace=1` write to the script's standard error.
The runtime of `record` read variables that were meant for the command. The entry point now puts neutral values before them, as it does for `GOMAXPROCS`.

Test: `TestGoVariablesApplyOnlyToTheCommand`.
