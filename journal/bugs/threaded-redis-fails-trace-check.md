# Edges between threaded scripts held a reply although they could hold the send

**Found by** an independent test of the fixes of the order.

**Symptom.** Among threaded scripts that share hot keys, `checktrace` failed, and so could `make mixed-run`. The effects kept their order, but two sends did not.

**Cause.** Both sides departed from one rule: a gate is at the reply only if the final graph has a path from the exit of the send to the source.
The sweep broke the cycle that it had on its stack, although a later move or rejection could open that cycle too.
The checker followed only gates, although a reply also follows the first send of a chain of effects.

**Fix.** Before it moves a gate to the reply, the sweep runs ahead on a copy of its state (`build/lookahead.go`). It moves only a gate that closes a cycle with
edges that will not be rejected and gates that it has pinned. The checker follows chains of effects to their replies.

| Scripts, threads | Edges | Gates at a reply, before and after | Violations by the new checker, before and after |
|---|---|---|---|
| 6, 3 | 88,688 | 1,775, 1,743 | 8, 0 |
| 12, 8 | 198,313 | 25,203, 22,151 | 486, 0 |
| 6, 4, with pipelines | 88,699 | 8,965, 7,438 | 182, 0 |

**Checks that had become weaker.** The checker excused any missing exit behind a gate at the entry, and now does so only if the recording has no result either.
The scenario tests hid `peer_order` edges, and now compare them with `testdata/peer_order.golden`. The order check and the fault fuzzer skipped them, and now judge the order of their sends.

**Cost.** A window with such a cycle is swept twice. `edges` on the second recording took 4.0 s of CPU time instead of 2.4 s, in one run each on a busy machine.
A gate can still be needlessly late if the lookaheads of a window exceed 64 times its steps, or at the boundary of a period that no shift could free. The checker reports both.
It takes the requests of one send as one effect, and does not know that two sends on one connection take effect in order.

**Test.** `TestGateMovesToTheReplyOnlyForARemainingCycle`, `TestChainOfEffectsShowsAnOvertaking`, `TestAccessThatNeverReturnsIsGatedAtItsEntry`, `TestPeerOrderEdgeIsJudgedByTheOrderOfItsSends`.

**Fault check.** Its concurrent writers have one thread each, so it accepts no edge between processes at a later reply, and neither do the tests of workers.
Going back to `CheckTrace` for that failed three scenarios in a full CI run: it also rejects an edge into a script's last access, which has no exit. `CheckTraceWithResults` accepts only that.
