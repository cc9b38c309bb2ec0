# Independent tests after 0.5.0

Each test ran the unchanged programs, and had the manual, the promises and the known bugs. A find repeats, and passes without its trigger.
The classes are model-labelled. [bugs/](bugs) has the fixed finds, and the [known issues](../docs/known-issues.md) the others.

| Test of | Loss | Wrong answer | Harm or hang | Minor | Plain use | Ordinary fault | Caused by a fix |
|---|---|---|---|---|---|---|---|
| The core, in 0.5.0 | 4 | 3 | 2 | 0 | 1 | 8 | |
| The clients and decoders, in 0.5.0 | 1 | 9 | 3 | 0 | 12 | 1 | |
| The operator's tools, in 0.5.0 | 5 | 5 | 2 | 2 | 7 | 7 | |
| The fixes of rings, steps, `rollout` and the sandbox | 3 | 1 | 2 | 3 | 5 | 2 | 3 |
| The fixes of the order and of a replay's status | 0 | 5 | 0 | 0 | 5 | 0 | 2 |
| The fixes of lost hosts, expiry and restore | 2 | 2 | 1 | 0 | 2 | 3 | 2 |
| The fixes of alerts, masking and `check` | 0 | 8 | 3 | 0 | 9 | 2 | 5 |
| The later fixes of the client, `why`, the decoders and the debugger | 2 | 3 | 5 | 3 | 11 | 2 | 12 |
| The repairs of those finds | 2 | 2 | 2 | 0 | 3 | 3 | 5 |

A shown secret counts as harm. One find is in both of the last two rows. 29 of the 49 finds in fixes were caused by a fix, so no fix is safe without such a test.
The repairs that followed the last three rows have had none.

## Reviews of changed tests

The reviewer had not written the change, and judged by reading unless stated.

| Test | Verdict |
|---|---|
| `TestCheckpointsBeforeAGapAreSaved` | As strict. The load and the assertion are unchanged |
| The trace checker | Stricter: it rejects the five forged inputs that it had accepted (run). It still believes a `from_period` that contradicts no other edge, and accepts an empty trace. No test gives `CheckOutput` levels or several hosts |
| `TestRequestAcrossABoundaryIsOrderedAtItsSend` | Stricter on the order. As reviewed, it did not show that the boundary lay between the pop and the push |
| `test/workers/answered_test.go` | Stricter. No case is left in which a child with lost events gives `partial` |
| `TestSudoInsideScriptReplays`, `TestRefusedStepLeavesAGap` | As strict or stricter. The removed cases moved |
| `TestStepMustDescendFromItsCaller` | Weaker: the stranger is still refused, but now adds a gap to the run. Any local user can already record under any run's name |
| `TestLeaseSimulation`, `testbed/faultcheck` | Stricter. The fault check still lets any `run expired` line excuse a run |
| The window of a lost host, `quorum/full_test.go`, `shared_seal_test.go` | As strict |
| Two new tests of expiry beside a silent or waiting host | Weaker than the promise, as reviewed: their stubs hid two finds |
| `FuzzFind` | Weaker as reviewed, since words could be in any order. It now checks their order |
| `TestFilesBehindBindMountsReplay` | The old one demanded more than the manual. Its retries are now bounded, as the reviewer asked |
| `test/workers/boundary_test.go`, `starts_report.py` | Stricter. The former no longer has a case in which the checker must object |
| The new `sudo` wrapper and the check of causes in the cron fleet | Weaker than the promise: any one gap in an outage counts as a refusal, and a failing `why` is not reported. The older wrappers are unchanged |
| The tests of `rollout`, of triage, and `TestBreakpointMovesOnlyWhatItCan` | As strict |

## Open without a reproducer

- An agent with a backlog of 42,000 starts and refusals took 131 s to save it, against the promised 2 minutes (measured once, on 4 shared cores).
- `check` tries no two faults in one attempt, and gives a racy trigger under a plain `INSERT` only one overlap. The branch for a directory that cannot be overlaid has no test.
- Security labels were tested only with mocks, the budget of rings only under control groups of version 1, and `rollout` without a booted systemd.
