# A saved run could not be replayed over a slow link

**Found by** an independent test of the core.

**Symptom.** At 5 Mbit/s all three healthy stores were said not to respond.

**Cause.** A response had 10 s, also while its bytes were arriving.

**Fix.** See [the same mistake for writes](slow-link-never-saves.md).

**Cost.** Hedged reads still fetch up to three copies, so the case takes about 90 s for 35 s of data.

**Test.** `TestOnlyATransferExtendsATimeout`.
