# A finished statement counted as another client's activity

**Found by** one failure of `TestRestoreIsCompleteOrChangesNothing/mysql` under load.

**Symptom.** The restore of a MariaDB scratch server was refused with "another client has used it since the replay began", although the other session was idle.

**Cause.** MariaDB sends a reply before it marks the session as sleeping. On busy cores the process list still showed 7 of 1,550 answered statements as active, for up to 6 ms. A session that is active at the checkpoint prevents every restore. The original failure was not repeated, so this is its likely cause.

**Fix.** The checkpoint first waits until the other sessions are idle. The checks of the restore are unchanged.

**Cost.** A checkpoint takes about 5 s longer while another session stays busy.

**Test.** The case "a session that is about to be idle" of that test.
