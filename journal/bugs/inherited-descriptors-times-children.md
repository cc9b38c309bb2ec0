# The index kept state for each child and inherited socket

- **Found by:** An independent test at scale.
- **Symptom:** 15,000 children of a poller with 900 connections passed 4 GiB.
- **Cause:** Each pair had an endpoint, a usage and a slot of a saved table.
- **Fix:** An unused connection leaves one pointer, usages are kept only for descriptions that a child used, and children share an unchanged table. That replay
  now takes 892 MiB.
- **Test:** `TestUnusedInheritedConnectionsTakeLittleMemory`.
