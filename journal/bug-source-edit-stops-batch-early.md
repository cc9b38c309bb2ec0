# Partly open: an edited script got its signal in another iteration

An independent test of early preemption found that `replay --source` halted if a script reported how far its loop had got at a signal. An edit moves the script's objects, so the recorded registers never recur, and the handler ran after 0.5 ms instead.

The replay of the unedited script now counts how often it passes the recorded instruction, and the edited one stops after as many passes. If it does not pass that instruction in its first millisecond, it stops there, as before.

That is exact unless the instruction is on a path that depends on the heap, which we suspect for the allocator's full pools. A script with ten such signals in an allocating loop replayed in 13 of 20 runs, and in 3 of 16 with an earlier build and other paths.
The others halt at the gap. Finding an instruction that is independent of the heap would need knowledge of each interpreter.

Test: `TestEditedScriptGetsItsSignalInTheRecordedIteration`. The reproducer `source-edit-stops-batch-early` still fails now and then.
