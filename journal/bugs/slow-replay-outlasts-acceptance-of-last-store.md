# A fault test passed only if its replay took under a minute

**Symptom.** `TestFaultGivesSameResultAndNamesItsCause/two_stores_cannot_send` failed once on a loaded machine. Its replay was at 90% after 60 s, and then a worker could not read a child's events.

**Cause.** The test was wrong. Its workers had the default `store.reads_need_peer = true`, with which a client refuses a store once no peer has vouched for it for a minute.
The case cuts off both peers and expects the replay to go on, which held only while the earlier answer was still valid.

**Evidence.** With that interval at one second and the cases on two cores, both of two executions failed at the same read, with "neither peer answers whether the store is revoked".

**Fix.** The workers of this case have `reads_need_peer = false`, as the manual says to do for reading from the last store. With the short interval both of two executions then passed.
The fault, the load and every assertion are unchanged. The driver had cut the error off before its cause, and now prints 4,000 characters.
