# The generator of fault histories lost a MariaDB session

- **Found by:** continuous integration at a load near 200, in `TestDroppedAndLateRequestsReverseNoEdge/mariadb`.
- **Symptom:** `write: connection reset by peer` while a history was generated, before anything was recorded.
- **Cause:** the test's server. The generator runs the commands of other sessions between a greeting and its login, and MariaDB resets a connection after 10 s without a login.
  A forced pause of 11 s gives the same error. What stalled that run is unknown; the history usually takes 11 ms.
- **Fix:** that server waits an hour for a login, and the forced pause then passes. Each exchange still has its limit of a minute, and the seeds, faults and checks are unchanged.
- **Cost:** none. The product is unchanged.
