# The DNS decoder took an addition for a replacement, and a referral for an absence

- **Found by:** An independent test of the reports.
- **Symptom:** Two additions to one name were a "lost update", a referral a "stale read", the second copy of an update took the acknowledgment of the first, and a zone whose contact has a dot made a query "unanswered".
- **Cause:** An update was a write of the whole set. Any empty answer meant absent. The rule for repeated queries also applied to updates. One record that the library rejects discarded its message.
- **Fix:** A change that does not fix the whole set is relative. The authority section tells a referral. An update's response goes to its first copy, and `why` takes no repeated write for the second part of an update. A rejected record stays as raw data, and a SOA as its serial number. A record whose own name has a dot in a label still discards the message.
- **Cost:** Indexes are rebuilt once.
- **Test:** `TestDNSAnswerIsAbsentOrUnknownOnlyIfTheServerSaysSo`, `TestFirstCopyOfADNSUpdateAddsItsRecordToTheOthers`, `TestRepeatedWriteIsNoSecondPartOfAnUpdate`.
