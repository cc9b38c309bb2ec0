# The REST decoder took every query parameter for an option

- **Found by:** An independent test of the clients.
- **Symptom:** `PUT /ports/7?dry_run=true` made a later read a confirmed stale read. Updates of `/ports/7?device=east` and `?device=west` were a lost update.
- **Cause:** If the reply represented the object, the query was dropped, and the write was certain.
- **Fix:** A dry run is a read. Two requests with different values of one parameter keep their edges, but state no race, as two search paths do. Keeping every unknown parameter in the key was rejected, since one option on one side would hide a true lost update. An independent test found two regressions of the first fix: an empty `?dry_run=` hid a real write, and a ticket number on both writes hid their race. Only a clear "true" counts now, and one of the two requests must be a read. A header that selects a tenant is still ignored.
- **Cost:** A race between two requests that differ in an unlisted option is `unconfirmed`.
- **Test:** `TestDryRunWritesNothing`, `TestResourcesThatAParameterMaySelectStateNoRace`.
