# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. The files are not updated when the
code moves on, so where one disagrees with [the manual](../README.md#documentation), the manual holds. [Architecture](../docs/architecture.md) is the map.

## Capturing a script

- [Interposition: the shim is the loader](interposition.md)
- [What the shim assumes about the kernel and glibc](shim-assumptions.md)
- [Changing the shim without breaking recordings](shim-features.md)
- [The call table, the descriptor model and the sandbox against the kernel](call-table-assumptions.md)
- [One table of what each call does](call-effects.md)
- [Threads and signals](threads.md)
- [Fair turns, and races between threads](fair-turns.md)
- [Exact preemptions](exact-preemptions.md)
- [Parallel functions that allocate, and the cost of turns](parallel-functions.md)
- [Instructions that make no system call, and Go programs](instructions.md)
- [Mapped memory, chroots and the executable link](mappings.md)
- [Shared memory that changes between two calls](shared-memory.md)
- [Containers on the host's agent](containers.md)
- [Large files and transfers](large-files.md)
- [Bulk data: pacing, and storing a pipe once](bulk-data.md)
- [A child's gap, caveats and asynchronous I/O](answered-children.md)
- [Calls outside the table](probed-calls.md)
- [Replay on another processor](processor.md)
- [What ordinary tools broke](fidelity.md)
- [A blind trial of 60 third-party workloads](programs-trial.md)
- [What recording costs a script](recording-cost.md)
- [Event times under a slewed clock](event-times.md)
- [Excluding a script however it starts](exclusion.md)
- [The output and the commands of sudo](privileged-children.md)
- [Starting under a low address space limit](low-limits.md)

## The agent

- [The agent's cost per event](agent-pipeline.md)
- [Two million accesses a second on one core](agent-fast-path.md)
- [Where an unsaved event lives](agent-durability.md)
- [Making a refusal durable](agent-refusals.md)
- [A start that needs only its host](leases.md)
- [The fleet knows what it has not heard](unknown-scripts.md)
- [A backlog waits on the disk](parked-runs.md)
- [Templates for repeated starts](templates.md)
- [Segment encoding](segment-encoding.md)
- [Chained segments](chained-segments.md)
- [Recording at scale](recording-at-scale.md)

## Stores

- [Store replication: mutual recognition instead of ordered incarnations](store-protocol.md)
- [Store layout: a file for each object, and a shared journal](store-layout.md)
- [A million runs: bundles, an index, and cursors that survive a restart](store-index.md)
- [Timeouts on an overloaded host](store-timeouts.md)
- [Our own RPC layer, or gRPC](rpc.md)
- [The list of groups as replicated state](group-list.md)
- [Removal: signed tombstones, garbage by ownership, and epochs](removal.md)
- [Old disks: a quarantine of objects](quarantine.md)
- [Backups follow the changes](backup.md)
- [Retention: what is kept, and in which units](retention.md)
- [One relation between runs, and holds](related-runs.md)
- [The index of the starts, causes in other runs, and the right occurrence](start-index.md)
- [One selection of causes, and an expiry that waits for it](causal-selection.md)
- [Comparing a failure with passing starts](passing-starts.md)
- [Naming a writer with few passing starts, or none](few-passing-starts.md)
- [Grouping and reporting failures, and keeping their causes](triage.md)
- [Noticing that a run has lost scripts](lost-groups.md)
- [Reading and saving while a group is down](absent-groups.md)
- [Derived and temporary data give way to saves](derived-budget.md)
- [What a store spends on a start and on a segment](store-cost.md)
- [What a store holds for a long run](store-bytes.md)
- [Many runs: expiry, listings and full stores](many-runs.md)
- [Starts per second](start-rate.md)
- [Backlogs in the stores, and a million runs](store-backlogs.md)

## Recordings

- [Sealing from segment headers](sealing.md)
- [Packs: regrouping events by process](packs.md)
- [Few round trips: what a cold command reads from the stores](round-trips.md)
- [Sharing a recording, and what still grew with the run](shared-recordings.md)
- [Masking secrets, and exporting part of a run](secrets.md)
- [Limited readers, the audit log and a new authority](access.md)
- [When in doubt, mask, and leave unrecorded](safe-masking.md)

## Decoding and order

- [Protocol decoders](protocol-decoders.md)
- [A line protocol that the user describes](line-protocol.md)
- [The SQL parser](sql-parser.md)
- [Footprints of SQL statements](sql-footprints.md)
- [What the traffic does not show of a server](hidden-schema.md)
- [Order through the kernel's configuration](kernel-state.md)
- [The packages of the causal index](index-packages.md)
- [Files that share state under different paths](file-identity.md)
- [Reading SSH, device command lines and NETCONF](ssh.md)
- [Reading the TLS of libraries without hooks](tls-libraries.md)
- [Inferring order when values repeat](inference.md)
- [Rival sources, assumptions and the fault fuzzer](edge-assumptions.md)
- [Ordering footprints in one search](footprints.md)
- [Stating what a stale read missed](stale-reads.md)
- [The cost of ordering an SQL or HTTP server](component-cost.md)
- [Dividing a large component](large-components.md)
- [The causal index](causal-index.md)
- [What the causal index and the Redis decoder assume](index-assumptions.md)
- [Speeding up and publishing the causal index](index-speed.md)
- [Packing and indexing while a run goes on](following.md)
- [One index, in periods, with saved state and a key index](one-index.md)
- [Planning a subset without the order of the whole run](order-levels.md)
- [The limits of one follower](follower-limits.md)
- [Dividing the follower: tasks, pipelines and shared tables](follower-tasks.md)
- [The index of dense traffic](dense-index.md)
- [Evidence that comes after its period](late-evidence.md)
- [The throughput and the latency of the index](index-throughput.md)
- [What `history`, `races` and `why` read of a long run](reading-ranges.md)
- [Widening `why` and `races` from the failure](widening-search.md)

## Replay

- [Gating and the replay engine](gating.md)
- [Replay at scale](replay-scale.md)
- [Replay on a busy machine](replay-load.md)
- [The replay engine without reserved cores](replay-engine.md)
- [Chain clocks, running ahead by default, and idle pollers](replay-gains.md)
- [Replay from a cut before the failure, and trailing replays](failure-cuts.md)
- [Workers](workers.md)
- [A replay as a queue of pieces](pieces.md)
- [Checking a fix](fix-check.md)
- [Parallel attempts, private servers and wrong verdicts of `check`](parallel-check.md)
- [A blind trial of `check`, and the orders that its search missed](check-trial.md)
- [The evidence that `fixed` needs](check-evidence.md)
- [Live replay](live-replay.md)
- [A live replay claims its final state only for an allowlist](live-state-allowlist.md)
- [Live replay of a SQL database](sql-live-replay.md)
- [Writes with an unknown outcome in a live replay](live-unknown-outcomes.md)
- [The peer behind a proxy or a jump host](tunnels.md)

## Debugging

- [Explaining a failure](explaining-failures.md)
- [One conflict graph, and experiments on it](conflict-graph.md)
- [One wait-for graph for timeouts](waits.md)
- [Finding the input that decides a failure](decisive-inputs.md)
- [Stopping and going back](going-back.md)
- [Stopping at lines and exceptions](line-stepping.md)
- [Sources of modules, and added imports](module-sources.md)
- [The editor adapter](editor-adapter.md)
- [Checkpoints of daemons](checkpoints.md)
- [The timeline](timeline.md)
- [Timing every command](inspection-speed.md)

## Operation and testing

- [Test tiers, shards and cluster slots](test-tiers.md)
- [The local cluster: addresses, process tracking and the first start](local-cluster.md)
- [Recording a host's jobs without editing them](rollout.md)
- [Running under systemd and on hardened hosts](roll-out.md)
- [How to test a replay from outside](testbed.md)
- [The two workloads that define every figure](workloads.md)
- [The independent fault check](fault-check.md)
- [Independent tests after 0.5.0, and reviews of changed tests](independent-tests.md)
- [An independent check of inferred order](order-check.md)
- [Checking why on failures that it was not built around](why-check.md)
- [Causes from evidence, and one table that ranks them](why-evidence.md)
- [False statements of why that the evidence table left](why-false-statements.md)
- [Blind trials of why on failures across runs](causes-trial.md)
- [The work that followed 0.3.0 and was set aside](unreleased-work.md)

## Where the time goes

- [The typical run with release 0.4.0](time-typical-run-0.4.0.md)
- [The typical run with one index and ranged reads](time-typical-run.md)
- [The typical run with shared recordings and levels](time-typical-run-2.md)
- [The fleet-wide run and the burst](time-fleet-run.md)
- [Many starts, and 5,000 agents](time-starts.md)
- [Release 0.5.0](time-release.md)
- [Measurements of releases 0.1.0 to 0.4.0](earlier-measurements.md)

## Bugs

[bugs/](bugs) has one file for each bug: how it showed, its cause, its fix and its test.
