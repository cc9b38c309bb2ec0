# A bound password is shown beside an expression of its column

- **Found by:** an independent test of the fix of [bound passwords](bound-password-in-expression-is-shown.md). Earlier builds have it too.
- **Symptom:** `dump` shows the parameter of `coalesce(password, '') = $1`, `CAST(password AS text) = $1`, `lower(trim(password)) = $1`, `$1 = trim(password)`, `data->>'password' = $1` and `$1::character varying = password`.
- **Cause:** `visitComparison` takes a bare column, or on the left one function of it.
- **Attempts:** casts to a qualified type and to one with a length are fixed. The other forms were not attempted: each wider rule so far has also masked ordinary values.
- **Test:** `TestParameterBesideAnExpressionOfAColumnIsFollowed`, which is expected to fail.

**Closed** by [one safe direction](../safe-masking.md): no column is traced any more. Test: `TestSecretOfAnExchangeIsMasked`.
