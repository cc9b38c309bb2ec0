# A live replay compared the headers of an unlisted HTTP method

- **Found by:** an independent test of the clients.
- **Symptom:** `MKCOL` in HTTP/1 diverged on an identical server, at the `Date` header.
- **Cause:** a request with unknown effects was compared like one with unknown boundaries, byte for byte.
- **Fix:** any exchange that the HTTP decoder has framed is compared by status and body, except `CONNECT`.
- **Limit:** a request that does not parse, such as one with a stray `%` in its path, is still compared as bytes.
- **Test:** `TestHeadersOfAnUnlistedHTTPMethodAreNotCompared`.
