# A child in a time namespace reversed the order of scripts

**Found by** an independent test of the core.

**Symptom.** Under `unshare --time --monotonic=1000`, a recorded child's events were 1000 s late. The replay showed later scripts before it, and said `reproduced`.

**Cause.** The shim dated events by the process's own `CLOCK_MONOTONIC`. The agent checked the offset only at admission.

**Fix.** The shim subtracts the offset. It measures the change against the wall clock, which no namespace shifts, around a `setns`, and around each fork and exec that follows an `unshare(CLONE_NEWTIME)`.
`/proc/self/timens_offsets` was rejected: it describes the namespace of the children, and a container may lack `/proc`.

`--source` and `why` had taken the script's clock readings and the times of events for one clock. In such a namespace a `clock_gettime` now also has a time, from which they get the offset.

**Cost.** One comparison for each input, and 32 more bytes in the shim's parameters at each exec. A step of the wall clock during one of the measured calls is taken for an offset. Earlier recordings keep the fault.

**Tests.** `TestChildInTimeNamespaceKeepsItsOrder` and `TestAddedClockReadHasTheOffsetOfItsTimeNamespace` in `test/e2e`. The second covers the consequence of the fix.
