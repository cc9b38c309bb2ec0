# A refused SQL login had no edges

**Found by** an independent test of the clients and connectors.

**Symptom.** `psql fleet` failed, and had no edge to another script's later `CREATE DATABASE fleet`.

**Cause.** A login had no operation.

**Fix.** A refused one reads `server:state`.

**Test.** `TestRefusedLoginPrecedesLaterWrite` in `internal/analysis/causal`.
