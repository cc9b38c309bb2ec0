# A wildcard of an outer item, and a query in parentheses, lost the name of a secret

- **Found by:** an independent test of the fix of [lists of aliases](column-alias-list-hides-secret.md). The first was a regression of that fix.
- **Symptom:** `dump` showed the password of `LATERAL (SELECT t.*)`, and of `FROM ((SELECT password AS p FROM users) LIMIT 5) s`.
- **Cause:** `listItems` searched only the innermost scope, and `isSubquery` knew neither `WITH` nor a clause after the parentheses.
- **Fix:** both now do.
- **Test:** `TestNestedQueryKeepsSecretName`.
