# `why` explained an access by later writes

- **Found by:** An independent test of the page.
- **Symptom:** At a stale `GET`, two later writes were "the last thing that the script learned before this access".
- **Cause:** A chosen access was searched like the end of a script.
- **Fix:** A finding with a later request is dropped, unless the script had read too early before the access. The sentence says if the reply came after the access.
- **Test:** `TestLaterWriteDoesNotExplainAnAccess`.
- **Cost:** None known.
