# A lock hid a race between two snapshots

An independent test of the on-call commands found it. Two transactions at REPEATABLE READ inserted one VLAN under an advisory lock. `races` found nothing, and `why` denied the race.

**Cause.** The snapshot was placed where its statement took effect, but PostgreSQL takes it before the wait. `races` also ignored a scan whose edge had the key of the other request, and every reader but the last before a write.

**Fix.** `findSnapshotPosition` places the snapshot at the send, and a lock does not protect a read from an earlier snapshot. `races` examines those scans and readers.

**Tests.** The scenario `sql_snapshot_precedes_lock`, `TestCommandsListEveryRequest`.
