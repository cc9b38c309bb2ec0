# `rotate-authority --finish` named the wrong holders

- **Found by:** Installing the identities in a random order, with a read after each.
- **Cause:** A store compared a caller's authority with its own at the time of the request. After its own had changed, it named an idle reader with a new certificate, and omitted one with an old certificate.
- **Fix:** It keeps the last authority of every holder, and compares when it is asked.
- **Tests:** `TestRotationKnowsRequestsThatPrecedeTheStoresNewIdentities`.
