# Limited readers and a new authority

Every reader could read every password of the fleet, and the authority could not be replaced. The rejected options were not built.

## What a limit selects

| Option | Verdict |
|---|---|
| Streams, by the agent's name in their key | Needs no lookup, but knows no labels, and a run's pack, index and checkpoints mix all its hosts |
| A gateway that derives a filtered recording | Right for mixed runs, but a new node that needs its own quorum and cache |
| **Whole runs whose scripts all match** | Chosen. Everything derived from a run then needs no rule of its own |

Three first guesses were wrong:

- "A decision can be cached for some seconds." A script of another host can join the run meanwhile. A decision covers only the objects of an earlier listing.
- "A blob's hash is a capability." A recording's ID is the hash of its manifest, which has all command lines, and people paste IDs into tickets. A blob must be linked by a visible run.
- "Then check the links." A reader can write links. A limited one may write only that of a manifest, which grants nothing unless the manifest's content names only that run.

The limits are further organizational units. Release 0.2.0 finds no role in a certificate with more than one, so during an upgrade it refuses a limited reader instead of serving everything.

## Rotation

| Option | Verdict |
|---|---|
| Distribute the new authority, then new certificates, then remove the old authority | Three changes of 5,000 hosts, each of which must be complete before the next |
| The old authority signs the new one as an intermediate | Its certificate has a path length of 0, so X.509 refuses that chain |
| **That signature as an endorsement, which the verifier checks itself** | Chosen. One change of each host, in any order |

An agent that restarts refuses scripts meanwhile, so identities follow their files, and a client opens a new connection while the old one finishes its calls.
