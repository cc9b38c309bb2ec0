# Thousands of concurrent TLS sessions hung the index

- **Found by:** Independent test of the connectors.
- **Symptom:** 4,000 connections of Node.js took over 60 s.
- **Cause:** A session tried every key since its ClientHello.
- **Fix:** The search of a client starts at its ServerHello. The case takes 2 s.
- **Test:** `TestSearchOmitsTheKeysBeforeTheServerHello`.
- **Cost:** None.
