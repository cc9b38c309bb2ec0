# `diff` ignored a refused connect and an empty directory

**Found by** an independent test of the clients and connectors.

**Symptom.** "The requests on every key have the same order and outcomes."

**Cause.** A connect is no request, and a listing has no value.

**Fix.** `diff` reads both from the calls. It compares the connects to each address at which one failed.

**Cost.** `diff` reads each process once more.

**Test.** `TestDiffComparesConnectsAndListings`.
