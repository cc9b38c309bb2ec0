# Writes with an unknown outcome in a live replay

## Problem

A device reset the connection at `mtu 9000`, and the script's next `show running-config` lacked the line. The live replay forwarded the command, diverged,
and left the scratch device fully configured, which hides the half-applied change that the user wants to inspect. Only Redis had a rule, and only for keys with a known earlier value.

Inference cannot say "never". If a read lacks the write, it orders the write after that read. The replay then got every reply, applied the write last, and reported `reproduced` with a state that the recording contradicts.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Hold the write back, and send it when a later read differs | The write needs its session, such as a configuration mode. A device that serves one session at a time then never answers the read |
| Try both, with a restore between | Only SQL databases can be restored |
| Decide from recorded values alone | A server spells values differently (a PUT's body against a GET's), and counts, listings and relative writes have no value to compare |
| Values, then probes, then the SQL search | Chosen |

## Design

- Recorded values decide where they are exact: a key that is absent after a write, the value from before, a retry that creates the key, the length of a queue.
- Otherwise the later reads of the footprint are sent before the write. If all match, the write is withheld. This cannot turn a matching read into a divergence.
- Consoles cannot be probed, since the reply depends on the mode and has no end marker. There the evidence is a configuration listing without the setting,
  an output that names the setting without the value, or an output that has not changed. These are guesses, but a wrong one shows as a divergence or is named in the result.
- After a reset, a server does not execute the request later. After a timeout it may, so a later request that could depend on the write cancels the evidence.
- A SQL sequencer tries the opposite decision before any reversal of an order, because "read first, write last" also gives every reply.

A read that matches without the write does not prove that it would differ with it. So the result names every withheld write, and every forwarded one whose value no reply shows.
