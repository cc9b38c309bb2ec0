# Limited readers, the audit log and a new authority

Every reader could read every password of the fleet, nothing logged it, and the authority could not be replaced. Commit 37dadcc8 has an earlier version of all three. The other rejected options were not built, so they have no figures.

## What a limit selects

| Option | Verdict |
|---|---|
| Streams, by the agent's name in their key | Needs no lookup, but knows no labels, and a run's pack, index and checkpoints mix all its hosts |
| A gateway that derives a filtered recording | Right for runs that span teams, but a new node that needs its own quorum and cache |
| **Whole runs whose scripts all match** | Chosen. What is derived from one run then needs no rule of its own |

The limits are further organizational units. Release 0.4.0 finds no role in a certificate with more than one, so during an upgrade it refuses a limited reader instead of serving everything. Its binary answered `role "" of "team" does not allow this operation`.

These first guesses were wrong:

| Guess | What is done instead |
|---|---|
| A decision can be cached for some seconds | A script can join the run meanwhile, also in the same stream. A decision covers a stream up to the end that it has read, and other objects only if they existed before its listing |
| A blob's hash is a capability | People paste recording IDs into tickets. A blob must be linked by a visible run, or be a manifest whose scripts all match |
| Then check the links | A reader can write links. A limited one may write only that of a manifest, which grants nothing |
| All objects of a visible run are visible | Holds and combinations name other runs, and a manifest, window or checkpoint of scans can outlast an expired start of another host. Each has a rule |
| Hidden objects can be reported as absent | The reader seals, and would save that as lost data. A store says "absent" only if that is true, and otherwise refuses. For the same reason leases are not filtered: they determine the manifest |
| A limited reader may write what any reader may | Its holds come from a partial ranking and would displace better ones, and the stores would trust its checkpoint of scans for the next decision. Writes have an allowlist |
| `ScriptLister` tells which scripts a run has, as in 37dadcc8 | For a followed run it now returns those of the last failed seal, or none. A decision reads the segment headers |
| The client can name the runs that it has listed lately, as in 37dadcc8, for a blob's owner | A read of a blob now names its run anyway |

## Searches

Removing hidden rows from a result would leave counts, `HasMoreRows` and `HasMoreTerms`, with which a caller can spell out key names and test guesses of values against their hashes. So would a warning that appears only when something matched.
The filter therefore sits below the query, on the reads of the tree, and the warning is unconditional. A test compares the answer with that of an index that has only the visible starts. The index of the runs likewise gets none of the caller's patterns.

A start is judged by its own host and labels. Judging its run would cost a quorum listing for each row. Since the starts then include those of hidden runs, `failures` shows no rate.

## Cost

One group of three stores, an agent and the commands shared 4 cores. There were 2,401 runs of one script, of which 601 were visible. The cache was empty, and the readers alternated. Times are in milliseconds.

| Command | Limited | Unlimited |
|---|---|---|
| `ls` | 494, 622, 585 | 572, 501, 445 |
| `logs` of `true` | 36, 32, 28 | 37, 38, 30 |
| `replay` of 3,519 accesses | 669, 614, 572 | 693, 440, 535 |

So `ls` takes about four times as long for each run that it shows. Each of the three stores lists the runs on a quorum again, and reads each visible manifest once.
A limited reader was not timed on a run of thousands of scripts, where each listing of the run costs the stores one more, and the first blob may need all links.

## The audit log

| Option | Verdict |
|---|---|
| Lines in the store's own log, as in 37dadcc8 | A blocked standard error would block requests, `log_level` would turn it off, and it has no bound |
| Replicated records | A quorum write for each read, which fails when the stores are full |
| **Rotated files beside each store, written from a queue** | Chosen. A crash loses a second, and a lost disk the events that only that store has served |

With one series, a caller could push out its own reads by naming invented runs, so there are three. A repeated read costs 122 ns (`BenchmarkRepeatedRead`), and a request of an agent skips the log.
The unlimited `replay` above took 529, 507 and 640 ms on stores without the log, and 388, 644 and 518 ms with it, alternately: the noise exceeds any difference.

## Rotation

| Option | Verdict |
|---|---|
| Distribute the new authority, then new certificates, then remove the old authority | Three changes of 5,000 hosts, each of which must be complete before the next |
| The old authority signs the new one as an intermediate | Its certificate has a path length of 0, so X.509 refuses that chain |
| **That signature as an endorsement, which the verifier checks itself** | Chosen. One change of each host, in any order |

An agent that restarts refuses scripts meanwhile, so identities follow their files, and a client opens a new connection while the old one finishes its calls.

The old authority is revoked by the key ID in its certificates. Package `x509` does not compare that ID with the issuer's, so in 37dadcc8 the old key could issue a certificate that named the new authority and escaped the revocation. The verifier now compares them.
A store remembers the last authority of every holder, and compares it with its own only when asked, since its own changes during the rotation.
