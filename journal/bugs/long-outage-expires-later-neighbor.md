# Open: `long-outage-expires-later-neighbor`

- **Found by:** Independent test of the core.
- **Symptom:** A script runs on while its agent is down or cut off for longer than the retention period. A passing run that its unsaved calls raced with expires, unless it was active in [the minute after the last saved event](late-events-lose-race-neighbor.md).
- **Cause:** The stores know neither how long a lost script runs on nor what it uses. They cannot tell its host from a destroyed one.
- **Attempts:** Including the minute before the last saved event kept unrelated runs that had already ended, which `TestOnlyRunsThatAreKnownToHaveSucceededExpire` forbids. A period without an end was not built: one destroyed host would stop all expiry.
- **Partial fix:** Expiry now [waits for a silent host](../causal-selection.md#silent-hosts), for nine retention periods and while the stores are under 80% full (`TestRunsStayUntilASilentHostHasDeliveredItsFailure`). The bug remains beyond that.
- **Test:** `TestRunThatStartsDuringAnOutageIsKeptForALostScript` is expected to fail.
