# An ordinary argument of a function that makes a secret is masked

- **Found by:** an independent test of the fix of [bound passwords](bound-password-in-expression-is-shown.md), of which it is a regression.
- **Symptom:** after `SET token = md5($1 || random())` with a user name, that name is `***` in the whole run. So is the host name in `token = 'job-' || $1`, and the type in `pg_typeof(token)::text = $1`.
- **Cause:** the statement has the form of `password = md5($1 || salt)`, whose parameter is the secret.
- **Why it stays:** undoing the fix shows passwords, which is worse.
- **Test:** `TestArgumentOfATokenGeneratorIsNoSecret`, which is expected to fail.

**Closed** by [one safe direction](../safe-masking.md): this is now the documented safe direction.
