# An unrecorded increment of a busy counter cost an edge

- **Found by:** The mixed run at full size: 3 of 110,325 edges of `counter:1` were missing. All outputs and both traces were right.
- **Symptom:** An unrecorded script had made the increment to 9923. No edge led from 9922 to 9924, and a guess from 9925 to 9924 was listed as rejected. This happened at 3 of 81 unrecorded increments, where the next two replies came in reverse order.
- **Cause:** The search for the source of a value examines 128 writes on each side. One clock error of the key was unknown, which widens every request by 8.6 s; one slow request has the same effect. The fallback took a value that no write has for one that several writes have. Such a request fits nowhere, so the search forced it and its neighbors in the order of their replies. It also did not note the unrecorded writer.
- **Fix:** The fallback reports no candidate for such a value, as the full scan does, unless an answered write stored an unknown value.
- **Failed attempts:** Simulations with 150,000 requests, and two smaller mixed runs with more unrecorded writers, showed nothing. Printing the forced steps while the kept recording was indexed showed the cause.
- **Test:** `TestUnrecordedIncrementBesideASlowRequestKeepsTheOrder`.
- **Cost:** The index is rebuilt once. Edges of such a key are `likely` instead of `proven`, as for any key with an unrecorded writer.
