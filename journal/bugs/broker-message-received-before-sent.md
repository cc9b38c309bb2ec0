# A replay showed a job received before it was sent

**Found by** scripts that exchange a job and its result through a ZeroMQ proxy with four ports. 20 of 20 replays had the wrong order and reported `reproduced`.
An SNMP request that timed out had no edge from the slow request that blocked the agent either.

**Causes.**

- An undecoded request was one effect from its first send to its last receive. The worker's handshake and the job that came 150 ms later were one reply, so the handshake's words seemed to answer the client's later handshake.
- All guesses had one rank in a cycle, so that false edge displaced the true one.
- A message without a shared word, a publish before a subscription, and two reads had no rule at all.

**Fix.** A word belongs to the access that carried it. `send_order` and `send_delivery` edges keep asynchronous transfers in their recorded order, whatever their content.
In a cycle, any edge whose direction the times give outlasts those that rest on values, unless these are proofs.

**Wrong guess.** The first version trusted any prompt reply. A worker that acknowledges each job strictly alternates between sends and receives, so each job looked like the reply to the acknowledgement.
With ZeroMQ's `REQ` and `REP` through a proxy and binary payloads, the earlier release showed about 400 of 800 messages received before they were sent, in each of five replays.

**Rejected.** A list of handshake words or a ZeroMQ decoder would fix one protocol. Ordering every undecoded transfer by time would override the order that
read-back values give to overlapping commands, and would link all devices behind one address.

**Cost.** 100 scripts that saturate a binary protocol with 200,000 requests get 1.3 times the edges on one port and 1.6 times on four, and their index takes 1.8 to 2.2 times as long (three alternating runs).
Linking each receive to up to 16 senders gave 2.0 and 2.9 times the edges, and missed the others. Chaining after any four sends, concurrent or not, added 217,000 edges to the mixed run, which now has 8,200 of these.

**Tests.** `asynchronous_test.go` in `analysis/causal`.
