# Abandoned listings and searches kept an overloaded store from recovering

Found by the `archive` fault scenario on four busy cores. Two stores grew to between 1.3 and 2.6 GB and stopped answering, the agent lost its quorum, and a wiped store had not caught up after two minutes, in both runs.
The audit of the tests had seen the scenario time out while it waited for a follower, on three cores.

**Cause.** A store ran every request to its end, although clients use only the first two listings and repeat after 10 s. A dump of one store showed 275 queued searches, each of which would read the
stores' changes by itself, and over 200 listings that contended for one mutex with the appends.

**Fix.** A store runs as many listings as it has processors, separately for one run and for many, and drops a listing that has queued for 10 s. A search ends after 10 s, and queued searches share one read of the changes.
Under the same load each store then took about 60 MB, and the wiped one caught up.

**Test.** `TestAbandonedListingsAndSearchesDoNotAccumulate`.
