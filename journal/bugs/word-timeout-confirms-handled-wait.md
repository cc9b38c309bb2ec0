# The word "timeout" in a message confirmed a wait that the script had handled

**Found by** an independent test of `why`, as a lead.

**Symptom.** A script got over a timeout, read its settings and failed with "the setting timeout is missing". The wait was the `confirmed` cause.

**Cause.** Any such word counted as a report of the wait.

**Fix.** If the script did further work, and its message neither says that something timed out nor names the request, the cause is at best `consistent`, and says why.
It is not dropped, since a script that collects failures prints such messages too. If a mutation of another input makes the script pass despite the wait, that input is the cause.

**Tests.** "timeout before a message that merely has that word" in `TestStatementsOnRetriesAndPolls`, and the scenario `message_has_the_word_timeout` of `test/why`.
