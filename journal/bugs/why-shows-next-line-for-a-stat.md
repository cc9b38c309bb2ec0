# `why` showed the line of the next access for a `stat`

**Found by** an independent test of the fixes.

**Symptom.** For a `stat` in Python, `why` showed the line and the stack of the next access.

**Cause.** A status check or a listing is no access, and is named by the access that follows it. A replay stops only at accesses.

**Fix.** Such a step has no stack. It keeps the line only if that has a call which makes such a check, and the line is marked `(matched by text)`.

**Cost.** A check inside another function, such as `os.makedirs`, has no line.

**Test.** `TestCheckDoesNotGetTheStackOfTheNextAccess` in `internal/debug/explain`, and `TestFixedIssues/why-shows-next-line-for-a-stat`.
