# `--live` executed a MyISAM statement twice

- **Found by:** an independent test of the connectors. The replay said `reproduced`.
- **Cause:** a trial whose reply differed was rolled back and tried again. The rollback undid nothing, so an `INSERT` collided with its own row and matched the recorded error.
- **Fix:** if the rollback warns, the first divergence stands.
- **Test:** `TestStatementThatCannotBeUndoneIsNotTriedAgain`.
