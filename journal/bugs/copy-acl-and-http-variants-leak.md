# Open: `copy-acl-and-http-variants-leak`

**Found by** an independent test of the fixes.

**Symptom.** A password is not masked in a `COPY` with a function or a cast in its columns, in the second `COPY` of a query, as the third of an `ACL SETUSER`, or as the bare body of a 201 response.

**Cause.** The columns of a `COPY` are split at each comma and taken from its first statement, the pattern for ACLs has two groups, and only status 200 counts.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/copy-acl-and-http-variants-leak` in `test/reproducers` is expected to fail.
