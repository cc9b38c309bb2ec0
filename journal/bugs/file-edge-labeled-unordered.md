# `why` called an inferred order of two calls on a file unordered

- **Found by:** An independent test of `why`.
- **Symptom:** The decisive link had "no edge", although `edges` listed one.
- **Cause:** The edge ends at the open, which is dropped when the calls of one read are joined.
- **Fix:** The read takes over the edges of its open and its status checks.
- **Test:** `TestReadOfAFileHasTheEdgeOfItsOpen`.
- **Cost:** None known.
