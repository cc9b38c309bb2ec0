# `--live` did not compare an HTTP/2 response that the script read in part

- **Found by:** an independent test of the connectors. The replay said `reproduced`.
- **Cause:** only a response that had ended was kept.
- **Fix:** its status and the part that was read are compared, as in HTTP/1.1. No more than that is read from the scratch service, whose response may never end.
- **Test:** `TestPartlyReadHTTP2ResponseIsCompared`.
