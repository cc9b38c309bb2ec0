# What the traffic does not show of a server

## Problem

The rules met their targets on generated workloads. Those use one plain schema, so they cannot show what a view, a trigger, a server setting or the
initial content does to an edge. We wrote small cases against real PostgreSQL, MariaDB, Redis and etcd, a scripted HTTP server and files. Each drives recorded
scripts one request at a time, and holds a write with a row lock or `CLIENT PAUSE` where it needs an overlap, so the true order is known. A case fails if `proven`
and `likely` edges imply the reverse order, or if no path implies a required one. The expected orders are model-labelled.

The first 125 cases mostly ran one request after another, and 25 failed, two with a wrong edge. The next 50 aimed at overlaps, and 17 failed, seven with a wrong edge.
Of 24 more, written after those were fixed, 7 failed, three with a wrong edge, so the list of kinds is not complete.
Nearly every wrong `proven` edge had one form: something unseen had stored the value, while the only visible write of it was still in flight.

## Decisions

**A statement that outlasts the query is no source.** A trigger, a view, `ON DELETE SET NULL` and an unrecorded writer each gave a reversed `proven` edge.
Withdrawing the grade only when another request wrote the same value would have left the last two. A threshold on the duration fails when the lock is released
at once. So a statement that can block, and is answered after the query, makes a guess. Overlapping uses of a sequence do too: `CACHE 2` and `INCREMENT -1` both reversed
a `proven` edge. On four saturated SQL recordings of the order check this cost 6 of 30,541 `likely` edges and none of 1,338 `proven` ones.

**The default isolation level is put to a vote.** A query in a transaction of unknown level carries both of its possible positions. Each read that a write separates from
its snapshot may refute one of them, and the majority places them all, counts included. The first idea, marking all such reads as stale, would have turned most edges of psycopg's implicit
transactions into guesses. It remains for the reads that no vote decides. A first version took an `INSERT` without a column list as an explanation of an old value, and kept a wrong `likely` edge.

**Aliases need evidence.** Ordering every request against every write would find all views, as an opaque service does, but then an edge would say nothing about tables.
Two tables are linked if the first read of a row in one returns the last write of that row and column in the other, four times as often as a read misses it, or if their names follow the
customs of views and partitions. The first version counted IDs and ETags, which equal rows of any two collections share. It linked `/jobs` with `/ports` in the
order check, lost all 1,255 `proven` edges of a recording, tripled the wrong guesses and broke live replay.

**A stall is a wait.** Modelling the locks of foreign keys, unique indexes, gaps and DDL needs the schema. The times do not: the statement spans most of the time to another
transaction's end and is answered right after it. The first version emitted that guess unconditionally, and 5 were rejected for cycles in two saturated recordings. Emitting it only
where the linearization agrees left none, and the orderings found stayed the same to 0.01%.

**A lock can have an unseen holder.** One of 1.8 million `likely` edges on PostgreSQL led to a deadlock's victim from a statement that got the lock only afterwards. No recorded request had the lock, so the holder was probably an
`UPDATE` that had waited for the row and then matched nothing. An acquisition that overlaps the refusal is now a guess. Another wrong `likely` edge took the release by a failed statement for an acquisition,
and a third ordered two releases, of which the later belonged to a query that had read an older snapshot. Releases now get only guesses among themselves.

**A queue has initial content too.** A pop of an element that the list held from the start made a later push of an equal element its proven source. The proof now needs a
request of the same host that saw the queue empty. Comparing across hosts made the set of `proven` edges depend on the clocks, which a test forbids.

**A length can be the initial one.** An unrecorded delete between a read and an append of the same length reversed a `proven` edge. A first fix required a shorter read
beforehand, which an unrecorded writer that restores the shorter value defeats. Comparing content would cost a second hash of every read, and fails on equal content. So only the times order a read after an append.

**An unrecorded writer is a property of the server.** It was judged per key, although a script that is not recorded writes the same keys as its recorded twins. One unexplained value now lowers the
overlaps of all keys. We also weighed lowering every overlap of a short or common value. A twin writes the same bytes however long they are, so no measure of a value helps, and requiring
disjoint times would leave no `proven` edge between hosts. That assumption stays, and the manual states it.

**A repeated response may be cached.** A cache without headers that repeats a count looks like a count that did not change, so the edges from the writes in between are guesses.
Marking those reads as stale would also have removed them from the search, on servers that mostly have no cache. The first response of a URL is treated alike, because another client may have filled the cache. In the
order check that turned 5% of the `likely` edges of REST and a quarter of its `proven` ones into lower grades, and changed no ordering. A first version accepted any written value in such a response. Behind a real nginx, the
ID that a PUT repeats then gave a wrong `likely` edge into the cached document, so the other members must agree too.

**No order depends on a guess alone.** On separate machines a cycle rejected two guessed read-write edges, and with them the only path to the next write. Such a request now also gets an edge to
the first write that certainly follows it. A first version used only the times and did not help, because both reads overlapped that write: their value gave the order.

**What no value shows is ordered by time.** Blind writes through a view, triggers on a table that scripts also write, `citext` keys and MyISAM all left a decoded server with
less order than an opaque one. A rule for each needs the schema. Covers between tables would reuse the crossings, but miss the last two and guess the order of overlapping requests.
So a write gets an edge to and from each request that it does not overlap, reduced to the last preceding writes and without the pairs that a stronger edge between the same two actors implies.
The edges have a rule of their own, so that the others still say something about tables and `why` can ignore them. On two saturated recordings of the order check (seed 77) they added 7,323 edges to 11,812 for MariaDB and 7,698 to 10,486 for PostgreSQL.
The indexes grew from 421 to 625 kB and from 396 to 618 kB. No edge was rejected, and both replayed live.
The same reasoning holds for HTTP servers and devices, so they get these edges too. Redis and etcd do not: their requests name every key that they use.

## Not solved

- A hidden link between two statements that overlap in time has no edge until a value shows it.
