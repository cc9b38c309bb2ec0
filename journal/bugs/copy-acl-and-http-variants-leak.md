# `copy-acl-and-http-variants-leak`

**Found by** independent tests of the fixes and of the clients.

**Symptom.** A password was not masked in a `COPY` with a function or a cast in its columns, in the second `COPY` of a query, as the third of an `ACL SETUSER`, as the bare body of a 201 response, in `"passwords": [...]`, or under a telling key of etcd's JSON gateway.

**Cause.** The columns of a `COPY` were split at each comma and taken from its first statement, the pattern for ACLs had two groups, only status 200 counted, and HTTP/1 connections were not decoded.

**Fix.** A query is split by its tokens, and each `COPY` gets its own data. Any name in a column's expression counts, except in a condition of `CASE`, and so does the header. A named group of a pattern holds any number of secrets. Status 201 counts, and the gateway's requests are decoded.

**Cost.** A value that a `COPY` derives from a secret, such as `md5(password)`, is masked too.

**Not changed.** A table that a program prints, such as that of `sqlite3 -header`, is no context for masking.

**Test.** `TestSecretOfAnExchangeIsMasked`.
