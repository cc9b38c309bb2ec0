# `why` named only the last consumer of a list, even one that had returned its token

An audit of the known limits found the first part, and a test of the fix the second. Both were `confirmed`.

**Cause.** The last pop by another actor was the cause, whatever followed it.

**Fix.** `listUnreturnedPops` pairs each pop with a push of the same element by the same actor, and the text names the other consumers.

**Tests.** `TestConsumersOfAListAreThoseThatKeptAnElement`.
