# A script or `SORT` read an expired key in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** a Lua script with a function, or `SORT ... GET ... STORE`, stored the value of an expired key that it did not name. The status was `reproduced`.
- **Cause:** an expired key was deleted only before a request with an operation on it.
- **Fix:** such a request uses all keys that earlier requests gave a time to live, except those that their next request found.
- **Cost:** one more script before each such request. The uses grow with the product of requests and keys, so they end after 100,000, and later requests can still see an expired key. The key of [a delayed `SET`](live-delayed-set-expires-before-script.md) is deleted too early.
- **Test:** `TestUndeclaredReadFollowsTheExpiryOfItsKey`.
