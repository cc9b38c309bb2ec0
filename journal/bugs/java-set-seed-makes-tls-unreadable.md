# Open: `java-set-seed-makes-tls-unreadable`

**Found by** an independent test of the clients and connectors.

**Symptom.** After `new SecureRandom().setSeed(...)`, no TLS connection of that Java process is decoded.

**Cause.** From reading: all instances of NativePRNG share one mix generator, which `setSeed` changes. `tlsrecord/java_random.go` knows only the seed from `/dev/urandom`.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/java-set-seed-makes-tls-unreadable` in `test/reproducers` is expected to fail.
