# An edited script got its signal in another iteration

An independent test of early preemption found that `replay --source` halts at a gap if a script reports how far its loop had got at a signal. An edit moves the script's objects, so the recorded registers never recur, and the handler runs after 0.5 ms instead.

In a failed attempt, the replay of the unedited script counted how often it passed the recorded instruction, and the edited one stopped after as many passes. The reproducer then replayed in 13 of 20 runs.
But how often an instruction runs can depend on the edit, probably through the allocator's pools. A script that checks its flag only after each batch ran past that check in 7 of 16 runs, against none before, so the attempt was undone.
A fix needs a count that is independent of the heap, such as one of bytecodes.

The [steps in Python's loops](../exact-preemptions.md) are such a count, as long as the edit leaves the code since the last call alone. A loop in a language without steps still stops early.

Test: the reproducer `source-edit-stops-batch-early`.
