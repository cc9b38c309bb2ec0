# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. The files are not updated when the
code moves on, so where one disagrees with [the manual](../README.md#documentation), the manual holds. [Architecture](../docs/architecture.md) is the map.

## Capturing a script

- [Interposition: the shim is the loader](interposition.md)
- [What the shim assumes about the kernel and glibc](shim-assumptions.md)
- [Changing the shim without breaking recordings](shim-features.md)
- [The call table, the descriptor model and the sandbox against the kernel](call-table-assumptions.md)
- [Threads and signals](threads.md)
- [Instructions that make no system call, and Go programs](instructions.md)
- [Mapped memory, chroots and the executable link](mappings.md)
- [Replay on another processor](processor.md)
- [What ordinary tools broke](fidelity.md)
- [What recording costs a script](recording-cost.md)
- [Starting under a low address space limit](low-limits.md)

## The agent

- [The agent's cost per event](agent-pipeline.md)
- [Two million accesses a second on one core](agent-fast-path.md)
- [Where an unsaved event lives](agent-durability.md)
- [Making a refusal durable](agent-refusals.md)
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
- [Retention: what is kept, and in which units](retention.md)

## Recordings

- [Sealing from segment headers](sealing.md)
- [Packs: regrouping events by process](packs.md)
- [Masking secrets, and exporting part of a run](secrets.md)

## Decoding and order

- [Protocol decoders](protocol-decoders.md)
- [The SQL parser](sql-parser.md)
- [Footprints of SQL statements](sql-footprints.md)
- [What the traffic does not show of a server](hidden-schema.md)
- [Files that share state under different paths](file-identity.md)
- [Reading SSH, device command lines and NETCONF](ssh.md)
- [Inferring order when values repeat](inference.md)
- [Ordering footprints in one search](footprints.md)
- [Stating what a stale read missed](stale-reads.md)
- [The cost of ordering an SQL or HTTP server](component-cost.md)
- [Dividing a large component](large-components.md)
- [The causal index](causal-index.md)
- [What the causal index and the Redis decoder assume](index-assumptions.md)
- [Speeding up and publishing the causal index](index-speed.md)
- [Packing and indexing while a run goes on](following.md)

## Replay

- [Gating and the replay engine](gating.md)
- [Replay at scale](replay-scale.md)
- [Replay on a busy machine](replay-load.md)
- [The replay engine without reserved cores](replay-engine.md)
- [Workers](workers.md)
- [Live replay](live-replay.md)
- [Live replay of a SQL database](sql-live-replay.md)

## Debugging

- [Explaining a failure](explaining-failures.md)
- [One conflict graph, and experiments on it](conflict-graph.md)
- [One wait-for graph for timeouts](waits.md)
- [Finding the input that decides a failure](decisive-inputs.md)
- [Stopping and going back](going-back.md)
- [Checkpoints of daemons](checkpoints.md)
- [The timeline](timeline.md)
- [Timing every command](inspection-speed.md)

## Operation and testing

- [The local cluster: addresses, process tracking and the first start](local-cluster.md)
- [Running under systemd and on hardened hosts](roll-out.md)
- [How to test a replay from outside](testbed.md)
- [The independent fault check](fault-check.md)
- [An independent check of inferred order](order-check.md)
- [Checking why on failures that it was not built around](why-check.md)

## Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test.

- [Abandoned listings and searches kept an overloaded store from recovering](bug-abandoned-requests-overload-store.md)
- [An accepted SQL login had no edges](bug-accepted-sql-login-unordered.md)
- [An added echo diverged before a redirected one](bug-added-echo-diverges.md)
- [The stores of a new group deleted the runs of the others early](bug-added-group-expires-other-groups-runs.md)
- [A group that was added beside a full one saved one script in eight](bug-added-group-records-nothing-beside-full-group.md)
- [The agent changed the mode of a shared directory](bug-agent-changes-mode-of-shared-directory.md)
- [The agent was ready on a full disk](bug-agent-health-ignores-full-disk.md)
- [The agent kept a volume from being unmounted](bug-agent-keeps-mount-busy.md)
- [A restart of the agent dropped the checkpoint after a gap](bug-agent-restart-drops-checkpoint.md)
- [A handler on an alternate stack changed the AVX registers](bug-alternate-stack-loses-vector-registers.md)
- [Open: io_setup and io_uring fail only when recorded](bug-asynchronous-io-is-refused.md)
- [Open: a greeting hides the timeout of an event loop](bug-asyncio-greeting-hides-timeout.md)
- [An answered request had an unknown outcome if an event loop then slept](bug-asyncio-reply-shown-as-unknown.md)
- [Concurrent TLS requests were given to the wrong peers](bug-asyncio-tls-wrong-connection.md)
- [Partly open: a file-by-file backup of a running store omitted old runs](bug-backup-of-running-store-omits-old-runs.md)
- [Open: a process of 2³⁰ accesses cannot be indexed as a whole](bug-billion-accesses-cannot-be-indexed.md)
- [A blocked SIGTERM killed a command during its admission](bug-blocked-signal-kills-during-admission.md)
- [A BLPOP that did not block followed an overlapping push](bug-blocking-pop-reversed-likely.md)
- [Broadcast and multicast datagrams had no edges](bug-broadcast-without-edges.md)
- [The cache deleted a user's files](bug-cache-deletes-foreign-files.md)
- [Deleting the cache failed a running command](bug-cache-deletion-fails-command.md)
- [A cacheable response had no `unseen_conflict` edges](bug-cacheable-read-unordered.md)
- [A checkpoint of a running script lacked its blocked processes](bug-checkpoint-drops-blocked-process.md)
- [A checkpoint during an outage dropped a process](bug-checkpoint-in-outage-drops-process.md)
- [Reading from an event inside a gap failed](bug-child-in-gap-fails-from.md)
- [Steps that differed in a ten-digit number expired early](bug-circuit-number-taken-for-time.md)
- [A cloned spool revived a removed run](bug-cloned-spool-revives-run.md)
- [A slow upload of code made a live host look lost](bug-code-upload-shows-lost-tail.md)
- [A combination with a marked or later failed run expired](bug-combination-expires.md)
- [`ls` showed a combination as it was at its seal](bug-combination-state-stale.md)
- [A combination of n runs saved n² names](bug-combination-summary-quadratic.md)
- [Writes over SSH and NETCONF to one device had no edge](bug-command-line-and-netconf-unordered.md)
- [A commit was `proven` to precede a read that another session's commit had served](bug-commit-by-other-session-reversed.md)
- [`why` called a timed-out commit half applied](bug-commit-timeout-reported-as-half-applied.md)
- [`why` blamed a retry for the write of another script](bug-conflict-reported-as-duplicate-retry.md)
- [A connect was replayed before the listen](bug-connect-before-listen.md)
- [`continue` ran past matching accesses](bug-continue-skips-breakpoints.md)
- [A run that continued on three empty stores lacked its code](bug-continued-run-lacks-code.md)
- [Workers, the debugger and three flags started every script at once](bug-controlled-replays-start-at-once.md)
- [copy_file_range, vmsplice and tee failed only when recorded](bug-copy-calls-fail-when-recorded.md)
- [A guess contradicted a changed count](bug-count-contradicts-guess.md)
- [Replay missed the preemptions of counting threads](bug-counting-threads-halt-replay.md)
- [A file that was created through a symbolic link had no edge to its stat](bug-creation-through-link-unordered.md)
- [A repeated connect on one socket was refused as a cycle](bug-cycle-after-connect-retry.md)
- [A TCP timeout and a reconnect were refused as a cycle](bug-cycle-after-connection-reset.md)
- [A poll after the socket's own shutdown closed a cycle](bug-cycle-after-shutdown-and-poll.md)
- [A device's datagram was matched with a recorded script](bug-cycle-from-unrecorded-datagram.md)
- [A damaged export header caused an allocation of 1 GiB](bug-damaged-export-header-exceeds-memory-bound.md)
- [A file with a damaged header outlived `rm`](bug-damaged-header-outlives-removal.md)
- [A state file with the name of code was invisible](bug-data-file-treated-as-code.md)
- [A panic in a decoder would end every command on the run](bug-decoder-panic-ends-commands.md)
- [A default value proved a later write, or a cache](bug-default-value-reversed-proven.md)
- [A script missed a signal at its check](bug-delayed-signal-misses-check.md)
- [A deleted or expired counter looked like a stale read](bug-deleted-counter-reversed-likely.md)
- [`why` said that a deleted key had expired](bug-deleted-key-reported-as-expired.md)
- [A mapped file that its script deleted at once was lost](bug-deleted-program-is-not-saved.md)
- [A deleted program on another mount was lost, and blocked the spool](bug-deleted-program-on-other-mount.md)
- [Replay forked at once the children of a parent that never waits](bug-detached-children-start-at-once.md)
- [A device's initial value was attributed to an overlapping command](bug-device-content-edge-reversed.md)
- [A device's notice counted as a rejection](bug-device-notice-counts-as-rejection.md)
- [A ping on a device had no edges](bug-device-request-without-key-unordered.md)
- [In a long run, a slow or timed-out request was not ordered before the read that saw it](bug-device-timeout-unordered-in-periods.md)
- [`diff` called an increment and a decrement equal](bug-diff-equates-increment-and-decrement.md)
- [`diff` called two runs equal if one set a key and the other deleted it](bug-diff-equates-set-and-delete.md)
- [`diff -p GLOB` ignored a script that only the second run had](bug-diff-glob-omits-scripts-of-second-run.md)
- [`diff` ignored the order of two children](bug-diff-ignores-order-of-children.md)
- [`diff` merged the requests of two devices](bug-diff-merges-devices.md)
- [`diff` showed a password that it masked in the other run](bug-diff-shows-secret-of-other-run.md)
- [dump showed old bytes for a receive with MSG_TRUNC](bug-discarded-bytes-shown-as-payload.md)
- [A second restore emptied a disk of an earlier release](bug-disk-without-lineage-is-emptied.md)
- [A DNS server was two components, one for each transport](bug-dns-tcp-and-udp-unordered.md)
- [`doctor` passed while the agent refused every script](bug-doctor-ignores-agent-health.md)
- [`doctor` and `/health` reported stores with failed disks as ready](bug-doctor-misses-failed-store-disks.md)
- [`doctor` reported a quorum that could not save](bug-doctor-misses-lost-quorum.md)
- [Going back to 0.1.0 after adding a group deleted pinned runs](bug-downgrade-after-add-group-deletes-pins.md)
- [Going back to 0.1.0 never finished from epoch 3 on](bug-downgrade-never-catches-up.md)
- [Open: a time to live from before the run reverses an edge](bug-earlier-expiry-reverses-edge.md)
- [Replay halted after a signal in a Perl loop](bug-early-preemption-halts-replay.md)
- [A SIGCHLD during a computation ended the next sleep](bug-early-signal-ends-later-sleep.md)
- [An echo counted as the reply if the script sent `quit` after a timeout](bug-echo-before-timeout-reversed-likely.md)
- [A running store did not notice that its files were deleted](bug-emptied-running-store-stays-ready.md)
- [Open: a group without any disk forgets a later group that is down](bug-empty-group-forgets-later-group.md)
- [Tests with short epochs timed out](bug-epochs-wait-for-status-poll.md)
- [`why` omitted or ruled out an error that the script had replaced by a default](bug-error-behind-default-omitted.md)
- [`dump --errors --json` omitted a refused connection](bug-errors-json-omits-connect.md)
- [`dump --errors` omitted a failed exec of a script](bug-errors-omits-failed-execve.md)
- [`dump --errors` omitted a failed write to a file that is named like code](bug-errors-omits-failed-write-of-code-name.md)
- [`dump --errors` omitted a refused lock](bug-errors-omits-refused-lock.md)
- [A read of keys was proven to precede the timed-out put that it saw](bug-etcd-timed-out-put-reversed-proven.md)
- [A watch event had no edge from the range delete that caused it](bug-etcd-watch-delete-unordered.md)
- [Replay diverged after ETHTOOL_GSSET_INFO for several string sets](bug-ethtool-string-sets-not-recorded.md)
- [A file name in `recording.exclude` never matched](bug-exclude-by-file-name-never-matches.md)
- [A path in `exclude` matched nothing](bug-exclude-by-path-never-matches.md)
- [An interpreter's option defeated `recording.exclude`](bug-exclude-bypassed-by-interpreter-option.md)
- [A program of a user other than root ran unrecorded with two free descriptors](bug-exec-needs-three-descriptors.md)
- [Six more rival sources reversed confident edges](bug-expired-initial-value-reverses-read.md)
- [A read of an expired key was ordered before its write](bug-expired-key-reverses-read-edge.md)
- [The expiry of one start deleted the index and checkpoints of others](bug-expiry-deletes-index-of-pinned-run.md)
- [An expiring repetition failed a command on its kept run](bug-expiry-fails-command-on-kept-run.md)
- [Secrets in mapped files were neither listed nor masked](bug-export-omits-secret-in-mapped-file.md)
- [`export -o` replaced a symbolic link](bug-export-replaces-symbolic-link.md)
- [`export -p` did not list a secret that another script identified](bug-export-subset-omits-secret.md)
- [A failed `DO` block weakened later edges and hid a lost update](bug-failed-block-hides-lost-update.md)
- [A failed `CALL` weakened later edges and hid a lost update](bug-failed-call-hides-lost-update.md)
- [A combination stopped keeping its runs once a repetition had expired](bug-failed-combination-expires-after-repetition.md)
- [A deadlocked `DELETE` was taken to have waited for its own row](bug-failed-delete-shows-wrong-lock.md)
- [A file call that another script made fail had no edge](bug-failed-file-call-unordered.md)
- [A MariaDB statement that failed halfway had no edges](bug-failed-mariadb-write-unordered.md)
- [A procedure that committed and then failed had no edges](bug-failed-procedure-commit-unordered.md)
- [A TCP Fast Open connection had no edges](bug-fast-open-has-no-edges.md)
- [A component that another fed was ordered in one search of any size](bug-fed-component-stays-whole.md)
- [In a long run, a FIFO's read was matched with a discarded write](bug-fifo-discard-in-periods.md)
- [A FIFO's offsets were wrong after the kernel discarded bytes](bug-fifo-offsets-after-discard.md)
- [Open: replay claims exact output although the file has changed after sendfile](bug-file-changed-after-sendfile.md)
- [A script whose shim never started was recorded as complete](bug-file-size-limit-drops-events-without-gap.md)
- [A run of release 0.1.0 that shared only a file with a failure expired](bug-first-release-file-neighbor-expires.md)
- [The test of a generated fleet failed on a fast machine](bug-fleet-test-has-too-few-periods.md)
- [A flock that a child inherited counted as released by the parent](bug-flock-held-by-child.md)
- [A follower exceeded 4 GB in a run with many children](bug-follower-exceeds-4-gb-with-children.md)
- [Open: a follower grows with each process of its run](bug-follower-keeps-ended-processes.md)
- [A removed combination left its runs pinned](bug-forced-rm-of-combination-leaves-pins.md)
- [A write to a script's memory or library gave a divergence without a gap](bug-foreign-memory-write-has-no-gap.md)
- [`--from` let a restored script run before its predecessors](bug-from-drops-skipped-gates.md)
- [A send to a full datagram socket replayed before the receive that freed it](bug-full-datagram-socket-unordered.md)
- [Full stores expired nothing after a restart](bug-full-stores-never-expire-after-restart.md)
- [Open: a gap hides a change of the session](bug-gap-hides-session-change.md)
- [Requests after an overflow went to the previous server](bug-gap-keeps-stale-descriptors.md)
- [A gap in an early script made replay load every later script](bug-gap-starts-all-scripts.md)
- [`GOMEMLIMIT` and `GODEBUG` affected `record`](bug-go-variables-affect-record.md)
- [A greeting counted as the reply to a command that timed out](bug-greeting-counts-as-reply.md)
- [`grep` missed lines with `^` and `$`](bug-grep-anchors-miss-lines.md)
- [`grep` missed files that `rm -r` deleted](bug-grep-omits-directory-relative-paths.md)
- [`grep` skipped runs that share a name](bug-grep-skips-runs-with-shared-name.md)
- [A group that the parent assigned was not known](bug-group-kill-variants-unordered.md)
- [A refused gRPC call was missing from `history` and had no edge](bug-grpc-error-before-send-loses-request.md)
- [`why` said that a device had a change which was rolled back](bug-half-applied-after-rollback.md)
- [A signal handler changed the AVX registers](bug-handler-clobbers-vector-registers.md)
- [A closed terminal left a partial export behind](bug-hangup-leaves-partial-export.md)
- [`why` tested the wrong one of two equal values](bug-harmless-race-confirmed-by-equal-value.md)
- [An agent that could create no ring reported that it was ready](bug-health-misses-unusable-ring-directory.md)
- [Output through a descriptor above 63 was missing after a checkpoint](bug-high-output-descriptor-after-checkpoint.md)
- [`history`, `grep` and `diff` said nothing of a gap](bug-history-and-grep-hide-gap.md)
- [`history` and `races` took minutes on a run with many refused requests](bug-history-hangs-on-refused-requests.md)
- [`history` took quadratic time in the size of a transaction](bug-history-large-transaction-hangs.md)
- [`history` omitted the writes to a row under another predicate](bug-history-omits-writes-to-row.md)
- [`REPRISE_HOME=/etc/reprise/` hid early refusals](bug-home-with-final-slash-hides-refusal.md)
- [The address of a hooked function differed at replay](bug-hook-address-diverges.md)
- [A hooked library crashed under `MemoryDenyWriteExecute=`](bug-hooked-library-under-mdwe.md)
- [Rings exceeded the host's quota while the agent was frozen](bug-host-ring-quota-exceeded.md)
- [A request that timed out or got a 5xx did not follow its cause](bug-http-5xx-unordered.md)
- [An event of an HTTP stream preceded its write](bug-http-event-stream-unordered.md)
- [Open: a hung disk delays a start at the process limit](bug-hung-disk-delays-start-at-process-limit.md)
- [A follower on a hung disk blocked every command on its run](bug-hung-store-disk-blocks-commands.md)
- [A worker with a hung disk blocked a replay](bug-hung-worker-disk-blocks-replay.md)
- [Idle connections took all of a store's descriptors](bug-idle-connections-exhaust-store.md)
- [`why` blamed an error that the script ignored](bug-ignored-error-reported-as-cause.md)
- [Open: `why` can blame an error reply that a script captured and ignored](bug-ignored-query-error-reported-as-cause.md)
- [The name of an imported run meant the longest import](bug-import-name-opens-other-recording.md)
- [The undivided index kept every closed connection in memory](bug-index-grows-with-connections.md)
- [Inferred gates deadlocked with the wait of a vfork](bug-inferred-gate-stalls-posix-spawn.md)
- [The index kept state for each child and inherited socket](bug-inherited-descriptors-times-children.md)
- [A terminal that a script inherited ordered nothing](bug-inherited-terminal-unordered.md)
- [Children ran unrecorded under an inherited `ulimit -f`](bug-inherited-ulimit-unrecords-children.md)
- [A password in inline code became part of a run name](bug-inline-code-puts-password-in-name.md)
- [An inotify event under another path preceded its cause](bug-inotify-alias-unordered.md)
- [Replay delivered an inotify event before its change](bug-inotify-event-precedes-change.md)
- [`why` blamed an insert for the absence of another row](bug-insert-blamed-for-absent-row.md)
- [A password in an INSERT was shown](bug-inserted-password-shown.md)
- [cp -f killed another user's running program under /usr](bug-installed-program-lacks-executable-link.md)
- [Replay halted after a signal in an interpreter's loop](bug-interpreter-preemption-halts-replay.md)
- [An interrupted `record` made a healthy host appear lost](bug-interrupted-record-shown-as-lost.md)
- [A signal that the script's own call raised was delivered late](bug-ioctl-signal-interrupts-next-wait.md)
- [Happens-before was wrong for threads across periods](bug-is-ordered-across-periods.md)
- [Open: a store that missed a revocation serves its holder](bug-isolated-store-misses-revocation.md)
- [`cluster issue` overwrote the identity of another host](bug-issue-overwrites-shared-identity.md)
- [Homes issued under `umask 077` were unusable](bug-issued-home-unreadable-under-umask.md)
- [Stops, continuations and checks of a group ordered nothing](bug-job-control-without-edges.md)
- [`commit comment check` counted as a check](bug-junos-commit-comment-hides-write.md)
- [Some Junos errors were decoded as writes](bug-junos-error-shown-as-write.md)
- [Some writes of the kernel were neither recorded nor a gap](bug-kernel-writes-without-gap.md)
- [`why` blamed another run for a keyword in a reply](bug-keyword-taken-for-copied-value.md)
- [A killed connection ended before `CLIENT KILL` in a replay](bug-killed-connection-unordered.md)
- [What noticed a process's death could precede its cause](bug-killed-holder-unordered.md)
- [A process that the machine killed was reported as a divergence](bug-killed-worker-process-diverges.md)
- [A writer that was killed at a full pipe shifted the offsets](bug-killed-writer-shifts-pipe-offsets.md)
- [Open: by default, a daemon of over 7 MiB gets no checkpoint after an overflow](bug-large-daemon-lacks-checkpoint.md)
- [A script with 2,500 arguments was saved but could not be opened](bug-large-manifest-unreadable.md)
- [Replay held a copy of a large payload for every write](bug-large-payloads-inlined-at-once.md)
- [A large TLS write shifted the replies of its connection](bug-large-tls-write-shifts-replies.md)
- [In a long run, a poll lost its edge if the accept came much later](bug-late-accept-loses-poll-edge.md)
- [Open: another host can see a script that has ended as running](bug-late-end-shows-still-running.md)
- [A first rename made a long run lose its periods](bug-late-rename-undivides-index.md)
- [A write that took effect over 10 s after its timeout reversed a `likely` edge](bug-late-unanswered-write-ignored.md)
- [A value that a later period wrote again still proved an edge](bug-later-period-repeats-proven-value.md)
- [A command failed when the stores deleted the index that it was reading](bug-later-seals-end-running-command.md)
- [Replacing the executable link ended a new PID namespace](bug-link-child-ends-pid-namespace.md)
- [Open: the link count of an open file is not ordered after its removal](bug-link-count-unordered.md)
- [An acknowledged LREM, LTRIM or LSET had no edges](bug-list-trim-unordered.md)
- [`ls` computed EXPIRES from other inputs than the stores](bug-listed-expiry-time.md)
- [A job expired although `ls` showed it as kept](bug-listed-race-neighbor-expires-whole.md)
- [A check for a free port hid the server on that port](bug-listener-disables-inference.md)
- [A listing in a PID namespace crashed the index](bug-listing-in-pid-namespace-panics.md)
- [A blocked `XREAD` of two streams diverged in a live replay](bug-live-blocked-read-gets-both-streams.md)
- [A live replay went against a `likely` edge and was `reproduced`](bug-live-broken-edge-reproduced.md)
- [A canceled request lost its complete statements in a live replay](bug-live-canceled-batch-loses-savepoint.md)
- [A canceled function shifted IDs in a live replay that was `reproduced`](bug-live-canceled-function-shifts-ids.md)
- [A canceled `INSERT` drew no ID in a live replay](bug-live-canceled-insert-shifts-ids.md)
- [A live replay skipped a canceled procedure and reported `reproduced`](bug-live-canceled-procedure-loses-commits.md)
- [A live replay's checkpoint fired PostgreSQL's event triggers](bug-live-checkpoint-fires-event-trigger.md)
- [Scripts saw the tables of the checkpoint](bug-live-checkpoint-tables-visible.md)
- [A live replay committed a canceled statement](bug-live-commits-aborted-statement.md)
- [Open: a live replay of heavily contended SQL can diverge](bug-live-contended-sql-diverges.md)
- [A deadlock against a plain query diverged in a live replay](bug-live-deadlock-with-reader-diverges.md)
- [Three kinds of reply were not compared](bug-live-different-reply-reproduced.md)
- [The use of an expired etcd lease could not be reproduced](bug-live-etcd-expired-lease-diverges.md)
- [A read of a compacted revision diverged on an identical etcd](bug-live-etcd-identical-server-diverges.md)
- [A contended etcd lock diverged at another revision](bug-live-etcd-lock-diverges.md)
- [Replies to unmodeled etcd methods were not compared](bug-live-etcd-method-not-compared.md)
- [A live replay reproduced what nothing recorded explained](bug-live-exemptions-unchecked.md)
- [A live replay ignored a failed commit and failed Redis administration](bug-live-failed-commit-reproduced.md)
- [A failed `EXEC` diverged on an identical server](bug-live-failed-exec-lacks-cause.md)
- [A live replay put reads of a value before its first write](bug-live-first-write-guess-diverges.md)
- [HTTP/2 bodies in an unknown coding were not compared](bug-live-http2-brotli-reproduced.md)
- [A live replay took one table's ID to confirm another's](bug-live-id-of-other-table-confirms.md)
- [A session that an idle timeout ended released its locks early in a live replay](bug-live-idle-holder-releases-early.md)
- [An insert that committed after the next ID diverged in a live replay](bug-live-insert-commits-after-next-id.md)
- [A live replay gave a row another ID and was `reproduced`](bug-live-interrupted-insert-shifts-ids.md)
- [A killed session released its locks before a `FETCH` in a live replay](bug-live-killed-holder-before-fetch.md)
- [A killed script released its locks too early in a live replay](bug-live-killed-holder-releases-early.md)
- [An insert that had waited for a killed session got another ID in a live replay](bug-live-killed-holder-shifts-ids.md)
- [A duplicate key or a table name delayed the close of a killed session](bug-live-killed-holder-with-two-waiters.md)
- [A killed session kept blocking an insert behind a unique index in a live replay](bug-live-killed-insert-blocks-duplicate.md)
- [A killed session kept blocking a query behind `ALTER TABLE` in a live replay](bug-live-killed-migration-blocks-reader.md)
- [A live replay deleted a key with a lifetime of 100 years](bug-live-long-ttl-key-deleted.md)
- [A longer undecoded reply counted as reproduced](bug-live-longer-reply-reproduced.md)
- [A sliding window exhausted the memory of a live replay](bug-live-memory-sorted-set.md)
- [A definition that failed after a wait succeeded in a live replay](bug-live-overlapping-grants-diverge.md)
- [A refused PostgreSQL login always diverged](bug-live-refused-login-diverges.md)
- [A renamed key never expired in a live replay](bug-live-renamed-key-never-expires.md)
- [A restore could discard the writes of a PostgreSQL background worker](bug-live-restore-discards-worker-writes.md)
- [A database was restored after `CREATE SCHEMA`](bug-live-restore-ignores-schema-change.md)
- [SCAN over keys with a lifetime exhausted the memory of a live replay](bug-live-scan-expiring-keys-hangs.md)
- [Open: `XAUTOCLAIM` in a Lua script diverges in a live replay](bug-live-script-claims-no-idle-entry.md)
- [Open: a live replay diverges although a reply shows the ID](bug-live-shown-id-diverges.md)
- [Open: a live replay diverges at a single stale read after an unrelated write](bug-live-single-stale-read-diverges.md)
- [A slow write without a reply got only a second](bug-live-slow-unanswered-write-diverges.md)
- [The statements of a trial changed the session of the script](bug-live-sql-session-state-diverges.md)
- [`XREAD` with `$` diverged](bug-live-stream-follower-diverges.md)
- [A blocked `XREAD` preceded the `XADD` whose entry it returned](bug-live-stream-reads-diverge.md)
- [A query behind `LOCK TABLES` stalled a live replay](bug-live-table-lock-wait-fails.md)
- [A serializable transaction with an early savepoint diverged](bug-live-trial-changes-session.md)
- [An HTTP write that is never answered delayed a live replay by minutes](bug-live-unanswered-write-delays-replay.md)
- [A live replay executed a write that the server had never read](bug-live-unapplied-write-diverges.md)
- [An HTTP body that the script did not finish reading diverged](bug-live-unread-http-body-diverges.md)
- [Open: an unrelated ID confirms a generated one in a live replay](bug-live-unrelated-id-confirms.md)
- [A failed `EXEC` diverged if `RENAME` had given the watched key its time to live](bug-live-watched-key-expiry-diverges.md)
- [Eight kinds of synchronization had no edge](bug-local-channels-without-edges.md)
- [A script that timed out kept its device lock after it exited](bug-lock-after-timed-out-holder-reversed.md)
- [A thread never got a lock that another thread used in a loop](bug-lock-waiter-starves.md)
- [A write that was redirected to a login page was acknowledged](bug-login-redirect-confirmed-as-stale-read.md)
- [`logs` joined parts of different lines](bug-logs-joins-separate-lines.md)
- [A private key was shown if it was printed indented](bug-logs-shows-multiline-secret.md)
- [A command inside a gap stalled a replay from a checkpoint](bug-lost-child-stalls-from.md)
- [The loss of a whole group released runs in other groups](bug-lost-group-unpins-runs.md)
- [Open: the code of a lost group's passing runs stays](bug-lost-passing-runs-never-expire.md)
- [Open: without experiments, a repeated read hides a lost update](bug-lost-update-hidden-by-identical-reread.md)
- [`why` missed a lost update after an unused second read](bug-lost-update-hidden-by-reread.md)
- [`why` said that a dropped write took effect](bug-lost-write-reported-as-applied.md)
- [A Lua loop cost the index 5 ms for each call](bug-lua-loop-index-hangs.md)
- [A maintenance pass reported a removed stream as missing](bug-maintenance-reports-removed-stream.md)
- [Many checks between two accesses stalled the index](bug-many-stats-stall-index.md)
- [A run that `ls` showed as kept with a newly marked one still expired](bug-mark-indexed-after-expiry.md)
- [`mark` withdrew a concurrent pin](bug-mark-withdraws-pin.md)
- [Later runs displaced the neighbor of a marked name](bug-marked-cron-loses-race-neighbor.md)
- [A mark stopped the expiry of names that had been combined](bug-marked-cron-stops-combined-expiry.md)
- [A memory limit made the ring overflow with a healthy agent](bug-memory-limit-overflows-ring.md)
- [A delivery was linked to a publish that preceded the subscription](bug-message-from-wrong-publisher.md)
- [A delayed `MGET` was guessed to precede the `DEL` whose result it saw](bug-mget-after-delete-reversed.md)
- [`MGET` of a list or hash was a read of an absent key](bug-mget-of-other-type-is-absent.md)
- [A lock that timed out was taken for the holder of a modified candidate](bug-modified-candidate-taken-for-locked.md)
- [The old process of a moved store stayed caught up](bug-moved-store-stays-caught-up.md)
- [Open: the commit of a table without transactions reverses an edge](bug-myisam-commit-reverses-edge.md)
- [A glob with `[!k]` selected the opposite](bug-negated-glob-selects-opposite.md)
- [A neighbor beyond the bound expired without notice](bug-neighbor-beyond-bound-expires-silently.md)
- [The first NETCONF call had the time of the hello](bug-netconf-call-has-time-of-hello.md)
- [A NETCONF dry run was decoded as a write](bug-netconf-test-only-shown-as-write.md)
- [The netmiko test failed now and then](bug-netmiko-test-flake.md)
- [A file that two hosts share ordered nothing](bug-network-file-unordered.md)
- [Open: object files that are added from a backup revive removed runs](bug-non-overwriting-restore-revives-runs.md)
- [Numbered steps of a long job expired before it failed](bug-numbered-steps-expire.md)
- [Open: a spool that is over four weeks old revives a part of a removed run](bug-old-spool-revives-removed-run.md)
- [One reverted value took the `unseen_conflict` edges from all reads of a server](bug-one-reverted-value-unorders-server.md)
- [OPENBLAS_NUM_THREADS above 1 made a recorded script crawl](bug-openblas-threads-spin.md)
- [A replay from checkpoints ignored order through a skipped part](bug-order-through-skipped-part.md)
- [Output of two scripts appeared against a recorded edge](bug-output-against-recorded-edge.md)
- [Output was wrong when one thread redirected it while another printed](bug-output-during-dup2.md)
- [Output through a descriptor from recvmmsg was missing](bug-output-received-with-recvmmsg.md)
- [On two hosts, lines of concurrent writers were printed against their edges](bug-output-reordered-within-clock-error.md)
- [A close inside a gap closed a cycle](bug-overflow-makes-run-unreplayable.md)
- [A `GRANT` that failed in a transaction had no edge from the commit that refused it](bug-overlapping-grants.md)
- [Open: a start exceeds its bound on an overloaded host](bug-overloaded-host-exceeds-start-bound.md)
- [The page hid errors and omissions, and put a searched secret into its address](bug-page-hides-omissions.md)
- [The page said that no script failed although one had an unknown status](bug-page-says-no-script-failed.md)
- [A job with two scripts of one name lost the other side of its race](bug-parallel-scripts-release-race-neighbor.md)
- [With `--run-ahead`, a last line without a line feed followed those of later scripts](bug-partial-line-of-pipeline-printed-last.md)
- [A reply from two of three stores was cached as a fact](bug-partial-replies.md)
- [A password with a delimiter was masked only up to it](bug-partly-masked-password.md)
- [Files, terminals and message sockets from `SCM_RIGHTS` ordered nothing](bug-passed-descriptor-unordered.md)
- [Open: the last requests after the pause of a virtual machine are ordered too early](bug-paused-machine-reverses-last-edges.md)
- [`pdb` failed with Python 3.13 and later](bug-pdb-needs-extension-modules.md)
- [A connect with a timeout lost its edge from a listen on another host](bug-pending-connect-loses-listen.md)
- [A pending SIGSEGV killed the script, and a pending SIGSYS was invisible](bug-pending-reserved-signals.md)
- [The gates between periods grew with the square of the number of children](bug-period-boundary-gates-quadratic.md)
- [The periods kept the file reads of every process](bug-periods-keep-file-reads.md)
- [Replay halted after a signal in Perl's s///ge](bug-perl-substitution-halts-replay.md)
- [`pin` failed for the run that filled the stores](bug-pin-fails-on-full-stores.md)
- [`pin` and `mark` succeeded without reaching a store](bug-pin-falls-back-to-import.md)
- [`ls` promised too much for a pinned combination](bug-pinned-combination-hides-repetitions.md)
- [`why` said that a poll's reply never changed, although later attempts got errors](bug-poll-errors-reported-as-unchanged-reply.md)
- [Open: `why` misses the timeout of a poll that seeks](bug-poll-of-file-tail-not-named.md)
- [Open: `why` misses the timeout of a script that follows a log](bug-poll-of-growing-log-not-named.md)
- [Several ways of polling ordered nothing](bug-polled-state-unordered.md)
- [A preemption overwrote a reused alternate stack](bug-preemption-overwrites-alternate-stack.md)
- [The search for a preemption timed out in a loop with its counter in memory](bug-preemption-search-times-out.md)
- [A timeout of process 1 restarted at each ignored signal](bug-process-1-timeout-restarts.md)
- [Scripts that each listed `/proc` were all in memory at once](bug-process-listing-multiplies-replay-memory.md)
- [A script that waited with ps replayed before the end that it saw](bug-process-listing-unordered.md)
- [`history` showed the answer to a device's password prompt](bug-prompt-answer-shown.md)
- [The prompt cut a history without saying so](bug-prompt-history-truncates-silently.md)
- [A refused connect, and the EPIPE from an idle reader, had no edge](bug-ps-and-refusal-without-edges.md)
- [Lengths proved the wrong order of two pushes](bug-push-length-reversed-proven.md)
- [Replay halted after a signal in a Python loop](bug-python-early-preemption-halts-replay.md)
- [`why` reported a race that a queue excludes](bug-queue-ordered-read-reported-as-race.md)
- [`why` confirmed a lost update between the tables of two schemas](bug-race-between-two-schemas.md)
- [`why` ruled out a race if the script read JSON line by line](bug-race-in-indented-json-ruled-out.md)
- [New disks let the other side of a race expire](bug-race-neighbor-expires-after-disk-replacement.md)
- [A run that changed a directory through relative paths expired](bug-race-on-directory-not-kept.md)
- [A run that renamed a failure's directory expired](bug-race-on-parent-directory-not-kept.md)
- [`why` ruled out both halves of a race on two keys](bug-race-on-two-keys-ruled-out.md)
- [`why` ruled out a race whose value was exported](bug-race-through-environment-ruled-out.md)
- [`why` ruled out a race that showed in the size or existence of a file](bug-race-through-file-size-ruled-out.md)
- [`why` ruled out a race whose value went into a here-string](bug-race-through-here-string-ruled-out.md)
- [`why` ruled out a race whose value passed through a renamed file or a file name](bug-race-through-renamed-file-ruled-out.md)
- [`why` called a loop over the lines of a file a poll](bug-read-loop-reported-as-timeout.md)
- [A read of another script's redirected output had no edge](bug-read-of-redirected-output.md)
- [`why` missed a lost update through a replaced file](bug-read-of-replaced-file.md)
- [A reader could publish the pack that other engineers' commands read](bug-reader-publishes-pack.md)
- [A reboot removed the order through files and local servers](bug-reboot-drops-order.md)
- [A healthy group deleted the code of runs whose events were in a rebuilt group](bug-rebuilt-group-deletes-code-before-restore.md)
- [Receiving a descriptor of a hung mount blocked the process](bug-received-descriptor-blocks-on-hung-mount.md)
- [Near the process limit a script did not start](bug-record-aborts-near-process-limit.md)
- [A recorded script could execute what its own policy denied](bug-recorded-exec-ignores-policy.md)
- [`recvmmsg` lost the sender of a later message](bug-recvmmsg-name-truncated.md)
- [`CONFIG SET`, `ACL SETUSER`, `SCRIPT LOAD` and `GETEX PERSIST` had no edges](bug-redis-administration-unordered.md)
- [The history of a key omitted the Redis `COPY` that wrote it](bug-redis-copy-missing-from-history.md)
- [Two kinds of refusal left no gap](bug-refusal-is-not-written.md)
- [A saved refusal revived its run in an added group](bug-refusal-revives-run-in-added-group.md)
- [A refused confirmed commit counted as a write](bug-refused-confirmed-commit-counts-as-write.md)
- [An etcd request that another script's request refused had no edge](bug-refused-etcd-request-unordered.md)
- [A refused NETCONF edit of several leaves was shown as acknowledged](bug-refused-netconf-edit-shown-as-acknowledged.md)
- [A refused NETCONF read had no edge](bug-refused-netconf-read-unordered.md)
- [A Redis command that another script's write refused had no edge](bug-refused-redis-command-unordered.md)
- [A refused SNMP `SET` had no edge](bug-refused-snmp-set-unordered.md)
- [A refused SQL login had no edges](bug-refused-sql-login-unordered.md)
- [A refused SSH login had no edge](bug-refused-ssh-login-unordered.md)
- [A run that was removed while its spool was being resent came back](bug-removed-run-returns-from-spool.md)
- [The rest of a removed script stayed while its run name was in use](bug-removed-script-stays-while-name-is-in-use.md)
- [A program that its script replaced was not saved](bug-renamed-program-is-not-saved.md)
- [`RENAMENX`, `COPY` and `SPOP` lacked a read](bug-renamenx-source-unordered.md)
- [Rows that share an ID looked like a stale replica](bug-repeated-id-shown-as-stale-read.md)
- [Of two labels with one key, only the last was saved](bug-repeated-label-key-is-dropped.md)
- [A repeated message lost its order with the subscription](bug-repeated-message-loses-subscription.md)
- [A start stayed with a failure, but the run that overlapped it expired](bug-repeated-script-in-step-loses-neighbor.md)
- [A commit listed a value that `REPLACE` had reset](bug-replace-keeps-earlier-columns.md)
- [A row that a cascade removed reversed two writes](bug-replace-reversed-likely.md)
- [The recording held a program that had not run](bug-replaced-program-same-mtime.md)
- [A crashing replay could give recorded secrets to the host's core collector](bug-replay-core-dump-has-secrets.md)
- [A request that only `sendfile` sent had no edge](bug-request-by-sendfile-unordered.md)
- [Requests on a connection from a gap were ignored](bug-requests-after-gap-are-ignored.md)
- [A blocking pop was ordered after the push that put its job back](bug-requeued-job-reverses-pop.md)
- [Running a failed job again released the other side of its race](bug-rerun-releases-race-neighbor.md)
- [Open: a restarted agent waits for a full group](bug-resent-spool-waits-for-full-group.md)
- [`setrlimit`, `mlockall` and shared semaphores differed from the kernel and glibc](bug-resource-limit-variants.md)
- [A recent backup extracted in place left removed bytes in the bundles](bug-restore-in-place-keeps-removed-payload.md)
- [A backup extracted into the data directory revived removed runs](bug-restore-in-place-revives-runs.md)
- [Restoring all stores undid a revocation](bug-restore-undoes-revocation.md)
- [A restored authority left certificates valid](bug-restored-authority-misses-certificates.md)
- [A restored group forgot a later group, and expired the runs that were pinned there](bug-restored-group-forgets-added-group.md)
- [`retention = "3M"` meant three minutes](bug-retention-in-months.md)
- [Open: with one store down, a retransmission delays saving beyond 250 ms](bug-retransmission-delays-save.md)
- [A serial with a leading zero was not revoked](bug-revoked-file-ignores-leading-zero.md)
- [The ring could exceed a script's memory limit](bug-ring-exceeds-memory-limit.md)
- [`rm 4711` of an absent run removed another run](bug-rm-by-id-prefix.md)
- [`rm` failed when another program had filled the disk](bug-rm-fails-with-no-free-space.md)
- [A restarted full store freed no blobs](bug-rm-frees-no-blobs-on-full-store.md)
- [`rm` left events and code in the local cache](bug-rm-leaves-events-in-cache.md)
- [The stores kept the manifests of removed runs for ever](bug-rm-leaves-manifest-on-stores.md)
- [`rm` of one run deleted an imported combination](bug-rm-of-run-deletes-imported-combination.md)
- [`rm` or `unpin` of a combination affected others of the same runs](bug-rm-releases-other-failed-combination.md)
- [A value that a rollback or a view restored was a stale read](bug-rollback-at-other-url-taken-for-cache.md)
- [`why` took a loop over devices for a poll](bug-rollout-loop-reported-as-timeout.md)
- [`cp -f` overwrote a running program](bug-running-program-overwritten.md)
- [The first step of a long job expired while the job ran](bug-running-run-loses-earlier-step.md)
- [`why` said that a running script had ended](bug-running-script-reported-as-ended.md)
- [A rare stale read of a large run left wrong `likely` edges](bug-sampled-survey-misses-replica.md)
- [A `COMMIT` seemed to release a lock that a rollback to a savepoint had released](bug-savepoint-releases-mariadb-lock.md)
- [A script that started right after `rm` was saved without its code](bug-script-after-rm-lacks-code.md)
- [A restart of the agent reset the quota of a script](bug-script-quota-restarts.md)
- [An ended script was shown as running on another host](bug-seal-overtakes-upload-of-code.md)
- [Open: tables of one name in two schemas conflict](bug-search-path-tables-conflict.md)
- [A search that stopped at a limit read as "nothing found"](bug-searches-truncate-silently.md)
- [A script's seccomp filter killed it at the shim's calls](bug-seccomp-filter-kills-at-shim-call.md)
- [A seccomp filter killed the script at the shim's own signals](bug-seccomp-kills-at-signal.md)
- [The steps of a name's later failures kept no neighbors](bug-second-failure-loses-step-neighbor.md)
- [A second restore emptied the store with the only copy of newer runs](bug-second-restore-empties-current-store.md)
- [Backups extracted in place on two stores made the third empty itself](bug-second-restore-in-place-loses-runs.md)
- [A token or password within a masked value was shown where it recurred](bug-secret-inside-recognized-value-recurs.md)
- [Passwords in common literals and credential files were shown](bug-secret-literals-shown.md)
- [`/proc/self/exe` ran the new version after an upgrade](bug-self-exe-after-upgrade.md)
- [`semctl` with `SETALL` ordered nothing](bug-semaphore-set-all-unordered.md)
- [Setting and reading a System V semaphore ordered nothing](bug-semaphore-value-unordered.md)
- [A request body that sendfile sent was not recorded](bug-sendfile-body-not-recorded.md)
- [Replay started every script at once](bug-sequential-scripts-start-at-once.md)
- [A recorded server behind a proxy replayed before its client](bug-server-behind-proxy-unordered.md)
- [`dump` showed the secrets of `SETEX` and `MGET`](bug-setex-shows-secret.md)
- [Hosts with one boot ID were assumed to share a clock](bug-shared-boot-id-reverses-edges.md)
- [A commit was taken to install its own value from a shared candidate](bug-shared-candidate-commits-other-value.md)
- [Shared memory of 32 bytes was taken for a semaphore](bug-shared-memory-of-32-bytes.md)
- [pthread_cancel did not end a wait for a shared semaphore](bug-shared-semaphore-wait-not-cancelled.md)
- [A reply on a shared datagram or TLS socket did not follow its request](bug-shared-socket-loses-reply.md)
- [A short value that passed through a device left no edge](bug-short-value-hides-second-hop.md)
- [The second class of a policy map had the keys of the first](bug-sibling-subsection-gets-wrong-key.md)
- [Polling siblings displaced one another's checkpoint requests](bug-siblings-displace-checkpoint-requests.md)
- [A signal during a computation did not end the next wait](bug-signal-lost-before-blocking-call.md)
- [A signal was lost while record started](bug-signal-lost-while-runtime-starts.md)
- [SIGTERM did not end a wait for a hung mount](bug-sigterm-on-hung-mount.md)
- [A child that SIGTERM killed as it started was recorded as killed by SIGKILL](bug-sigterm-recorded-as-sigkill.md)
- [Open: a cache that shows no stale value reverses an edge](bug-silent-cache-reverses-edge.md)
- [The retention simulation failed with seed 1200431](bug-simulation-checker-stalls-network.md)
- [A failed combination of one run kept nothing](bug-single-run-combination-loses-starts.md)
- [Open: a `stat` of a shared output follows only two writers](bug-size-of-shared-log-unordered.md)
- [A `stat` among many did not follow a write](bug-size-poll-among-many-unordered.md)
- [`why` took an independent device for a replica](bug-skipped-device-reported-as-replica.md)
- [`why` said that a sleeping lock holder waited for a pipe](bug-sleeping-holder-reported-as-pipe-wait.md)
- [A slewed clock reversed `likely` edges between hosts](bug-slewed-clock-reverses-edges.md)
- [`why` took a slow call for a timeout](bug-slow-call-reported-as-timeout.md)
- [A saved run could not be replayed over a slow link](bug-slow-link-fails-replay.md)
- [On a slow link, a run with a large event was never saved](bug-slow-link-never-saves.md)
- [`why` reported only the killed `sleep` of a poll that `timeout` had ended](bug-slow-poll-timeout-reported-as-kill.md)
- [A lock hid a race between two snapshots](bug-snapshot-before-lock-race-denied.md)
- [The snapshot budget ignored a control group's limit](bug-snapshot-budget-ignores-control-group.md)
- [A recent snapshot left the payloads of a removed run](bug-snapshot-in-place-keeps-payload.md)
- [Passwords of most SNMP and MySQL tools were shown](bug-snmp-and-mysql-tools-show-passwords.md)
- [`why` ruled out a race on an SNMP string](bug-snmp-race-ruled-out.md)
- [A retransmitted SNMP request had a reversed `proven` edge](bug-snmp-retransmission-reversed-proven.md)
- [The communities `NAME@VLAN` shared their keys](bug-snmp-vlan-contexts-share-keys.md)
- [A run that named a failure's peer differently expired](bug-socket-alias-releases-race-neighbor.md)
- [A changed print diverged at the sleep that followed it](bug-source-changed-print-before-sleep.md)
- [`--source` was ignored for a script behind a symbolic link](bug-source-edit-ignored.md)
- [An edited offset of sendfile was reported as reproduced](bug-source-edit-of-file-offset.md)
- [An edited store to a mapped file was reported as reproduced](bug-source-edit-of-mapped-file.md)
- [Edits of unrecorded arguments, and the fix of a crash, were reproduced](bug-source-edit-reported-as-reproduced.md)
- [Open: an edited script gets its signal in another iteration](bug-source-edit-stops-batch-early.md)
- [Open: a spinning thread holds up the other threads](bug-spinning-thread-delays-others.md)
- [splice to standard output failed only when recorded](bug-splice-to-output-is-refused.md)
- [A secret that was split between accesses was shown](bug-split-secret-shown.md)
- [A damaged spool file took the code of intact files with it](bug-spool-loss-hides-missing-code.md)
- [A spool that was being resent showed as lost](bug-spool-resend-reported-as-data-loss.md)
- [An SQL query without a table had no edges](bug-sql-query-without-table-unordered.md)
- [A script could not map an SQLite file](bug-sqlite-file-mmap-enodev.md)
- [A second SQLite connection read outdated rows](bug-sqlite-wal-stale-read.md)
- [Two SQLite connections beside other shared memory no longer replayed](bug-sqlite-with-shared-counter-halts.md)
- [A dialog with `ssh HOST PROGRAM` was one request](bug-ssh-exec-session-is-one-request.md)
- [`ssh HOST sh deploy.sh` was decoded as `show`](bug-ssh-sh-decoded-as-show.md)
- [A value that another session had committed proved a later commit](bug-staged-value-committed-by-another.md)
- [A stale listing had no edge to the write that it missed](bug-stale-listing-lacks-edge.md)
- [The agent discarded refusals by the policy of its start](bug-stale-policy-discards-refusal.md)
- [A process that got no core to start was reported as diverged](bug-starved-start-diverges.md)
- [A `stat` on a hung mount stopped every thread](bug-stat-thread-blocks-process.md)
- [Checks of a file missed its creation](bug-stat-through-other-link-unordered.md)
- [A stop during a checkpoint reset the age of recent data](bug-stop-during-checkpoint-resets-ages.md)
- [A rolling restart of the stores removed the order between two hosts](bug-store-restarts-drop-timing-edges.md)
- [strip broke the installed binary](bug-strip-breaks-binary.md)
- [The plan of a subset grew with the square of the number of children](bug-subset-plan-quadratic.md)
- [Requests after a suspension were ordered before earlier ones](bug-suspended-host-reverses-edges.md)
- [TFTP transfers were unanswered and unordered](bug-tftp-transfers-unordered.md)
- [Open: after three new disks, a failure keeps unrelated runs](bug-three-new-disks-keep-unrelated-runs.md)
- [A live child in a time namespace was recorded as killed](bug-time-namespace-child-ended.md)
- [An HTTP write whose response body timed out was acknowledged](bug-timed-out-body-acknowledged.md)
- [A write that timed out in a body without a length was acknowledged](bug-timed-out-http-10-write-acknowledged.md)
- [A timed-out write of the initial value was ordered before its read](bug-timed-out-idempotent-write-reversed.md)
- [A timed-out write of an unknown value was no rival source](bug-timed-out-increment-is-no-rival.md)
- [An unanswered write was delayed to explain a later value](bug-timed-out-put-moved-after-later-write.md)
- [A `show` command that timed out was replayed before its cause](bug-timed-out-request-precedes-its-cause.md)
- [A write that timed out had no edge to the read that showed it](bug-timed-out-write-unordered.md)
- [Open: a library that was only touched explains a divergence](bug-touched-library-explains-divergence.md)
- [A transient error set an intact spool file aside](bug-transient-spool-read-error-loses-events.md)
- [Open: overlapping requests that conflict only through a trigger have no edge](bug-trigger-leaves-overlap-unordered.md)
- [Open: a value that a trigger stored reverses an edge](bug-trigger-reverses-edge.md)
- [A truncated datagram was matched with a lost one](bug-truncated-datagram-with-long-prefix.md)
- [Open: two later backups can empty an unused disk of an earlier release](bug-two-backups-empty-unused-old-disk.md)
- [Two raced values in one reply, or two refused connections, ruled each other out](bug-two-causes-rule-each-other-out.md)
- [`why` ruled out two errors because each alone failed the script](bug-two-errors-refute-each-other.md)
- [Output was reversed when two scripts had concurrent writers](bug-two-held-scripts-reorder-output.md)
- [Children ran unrecorded after `ulimit -f`](bug-ulimit-unrecords-children.md)
- [`why` blamed a lock request for a modified NETCONF candidate](bug-unanswered-lock-blamed-for-modified-candidate.md)
- [Seven ways to wait for another script made no edge](bug-undocumented-missing-edges.md)
- [An `UPDATE` was ordered before the holder of the lock that it had waited for](bug-unfinished-holder-reverses-lock-edge.md)
- [`why` said that a statement did not get a lock which it got](bug-unique-violation-reported-as-lock-wait.md)
- [A connect to a dead server shifted the later connections of a Unix socket](bug-unix-reconnect-paired-wrongly.md)
- [Unix sockets behind a symbolic link had no edges](bug-unix-socket-through-symlink.md)
- [A pinned recording was lost with the starts that a later pin had kept](bug-unpin-breaks-other-pinned-id.md)
- [A combination could not be unpinned after one run was removed](bug-unpin-fails-after-member-is-removed.md)
- [`unpin` of one combination released the runs of another](bug-unpin-releases-other-combination.md)
- [A failed run with an unreadable manifest released its neighbors](bug-unreadable-failure-releases-neighbors.md)
- [Open: an unrecorded write of the same value reverses an edge](bug-unrecorded-write-reverses-edge.md)
- [A last line without a line feed was printed after all other output](bug-unterminated-line-printed-last.md)
- [`--until` stopped inside an exec or a vfork](bug-until-stops-inside-exec.md)
- [The default of a row that an upsert recreated was a stale read](bug-upsert-default-taken-for-stale-read.md)
- [`verify` reported an intact older recording as lost](bug-verify-fails-on-superseded-id.md)
- [Every release reported the version of the first](bug-version-equals-first-release.md)
- [A replay stalled if a period ended during a vfork](bug-vfork-at-period-boundary.md)
- [Replay halted at vmsplice and tee](bug-vmsplice-halts-replay.md)
- [Waiting for a process that is no child had no edge](bug-wait-for-other-script-exit.md)
- [`watch` ran past the deletion of a range](bug-watch-skips-range-deletion.md)
- [A long computation before many untimed calls was a divergence](bug-watchdog-false-divergence.md)
- [`why` blamed a reply or a timeout only for coming last](bug-why-blames-last-reply.md)
- [`why` said that an innocent script removed an etcd lock](bug-why-blames-other-script-for-expired-lease.md)
- [`why` blamed faults that the script had never seen, or had got over](bug-why-blames-pipeline-pause.md)
- [`why` blamed an error after which the script had gone on](bug-why-confirms-handled-error.md)
- [`why` blamed a handled error when the script had failed on a setting](bug-why-ignores-setting-read.md)
- [`why` made false statements about polls, rollbacks and killed children](bug-why-misstates-polls-and-rollbacks.md)
- [`why` named a bystander as a holder or a rival](bug-why-names-bystander.md)
- [`why` named only the last consumer of a list, even one that had returned its token](bug-why-names-one-token-holder.md)
- [Open: `why` says that a bystander "possibly" kept a peer busy](bug-why-names-possible-bystander.md)
- [`why` ruled out or denied a real race](bug-why-rules-out-true-cause.md)
- [More sentences of `why` lacked their evidence](bug-why-sentences-without-evidence.md)
- [The first conditions on the statements of `why` were too wide or too narrow](bug-why-statement-conditions.md)
- [The word "timeout" in a message confirmed a wait that the script had handled](bug-word-timeout-confirms-handled-wait.md)
- [A worker that its peers could not reach ended the replay](bug-worker-cut-off-from-peers.md)
- [One worker that was down ended the replay](bug-worker-down-at-start.md)
- [Workers printed a line before the line that had caused it](bug-workers-print-against-edge.md)
- [An assumed isolation level gave false stale reads and wrong `likely` edges](bug-write-overlaps-assumed-snapshot.md)
- [A script went on writing after its alarm](bug-writes-continue-after-signal.md)
