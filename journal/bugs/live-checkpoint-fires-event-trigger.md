# A live replay's checkpoint fired PostgreSQL's event triggers

**Found by** an independent test of the clients and connectors.

**Symptom.** An audit trigger added rows to the scratch tables, and the replay then diverged.

**Cause.** The checkpoint creates temporary tables and functions, and only the restore disabled triggers.

**Fix.** The checkpoint uses the role `replica` too. It also lifts a `statement_timeout` that its session inherited from a script's options.

**Test.** The case "an event trigger" in `internal/replay/live/checkpoint_test.go`.
