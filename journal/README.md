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
- [An added echo diverged before a redirected one](bug-added-echo-diverges.md)
- [The agent changed the mode of a shared directory](bug-agent-changes-mode-of-shared-directory.md)
- [The agent was ready on a full disk](bug-agent-health-ignores-full-disk.md)
- [The agent kept a volume from being unmounted](bug-agent-keeps-mount-busy.md)
- [Concurrent TLS requests were given to the wrong peers](bug-asyncio-tls-wrong-connection.md)
- [A BLPOP that did not block followed an overlapping push](bug-blocking-pop-reversed-likely.md)
- [Broadcast and multicast datagrams had no edges](bug-broadcast-without-edges.md)
- [The cache deleted a user's files](bug-cache-deletes-foreign-files.md)
- [Deleting the cache failed a running command](bug-cache-deletion-fails-command.md)
- [A checkpoint of a running script lacked its blocked processes](bug-checkpoint-drops-blocked-process.md)
- [A cloned spool revived a removed run](bug-cloned-spool-revives-run.md)
- [A slow upload of code made a live host look lost](bug-code-upload-shows-lost-tail.md)
- [A combination with a marked or later failed run expired](bug-combination-expires.md)
- [`ls` showed a combination as it was at its seal](bug-combination-state-stale.md)
- [A combination of n runs saved n² names](bug-combination-summary-quadratic.md)
- [`why` called a timed-out commit half applied](bug-commit-timeout-reported-as-half-applied.md)
- [`why` blamed a retry for the write of another script](bug-conflict-reported-as-duplicate-retry.md)
- [A connect was replayed before the listen](bug-connect-before-listen.md)
- [`continue` ran past matching accesses](bug-continue-skips-breakpoints.md)
- [A run that continued on three empty stores lacked its code](bug-continued-run-lacks-code.md)
- [A repeated connect on one socket was refused as a cycle](bug-cycle-after-connect-retry.md)
- [A TCP timeout and a reconnect were refused as a cycle](bug-cycle-after-connection-reset.md)
- [A poll after the socket's own shutdown closed a cycle](bug-cycle-after-shutdown-and-poll.md)
- [A device's datagram was matched with a recorded script](bug-cycle-from-unrecorded-datagram.md)
- [A damaged export header caused an allocation of 1 GiB](bug-damaged-export-header-exceeds-memory-bound.md)
- [A state file with the name of code was invisible](bug-data-file-treated-as-code.md)
- [A deleted or expired counter looked like a stale read](bug-deleted-counter-reversed-likely.md)
- [`why` said that a deleted key had expired](bug-deleted-key-reported-as-expired.md)
- [A deleted program on another mount was lost, and blocked the spool](bug-deleted-program-on-other-mount.md)
- [A device's initial value was attributed to an overlapping command](bug-device-content-edge-reversed.md)
- [A device's notice counted as a rejection](bug-device-notice-counts-as-rejection.md)
- [A ping on a device had no edges](bug-device-request-without-key-unordered.md)
- [`diff` ignored the order of two children](bug-diff-ignores-order-of-children.md)
- [`diff` merged the requests of two devices](bug-diff-merges-devices.md)
- [A DNS server was two components, one for each transport](bug-dns-tcp-and-udp-unordered.md)
- [`doctor` passed while the agent refused every script](bug-doctor-ignores-agent-health.md)
- [`doctor` reported a quorum that could not save](bug-doctor-misses-lost-quorum.md)
- [Going back to 0.1.0 after adding a group deleted pinned runs](bug-downgrade-after-add-group-deletes-pins.md)
- [Going back to 0.1.0 never finished from epoch 3 on](bug-downgrade-never-catches-up.md)
- [Replay halted after a signal in a Perl loop](bug-early-preemption-halts-replay.md)
- [A SIGCHLD during a computation ended the next sleep](bug-early-signal-ends-later-sleep.md)
- [Tests with short epochs timed out](bug-epochs-wait-for-status-poll.md)
- [`dump --errors --json` omitted a refused connection](bug-errors-json-omits-connect.md)
- [`dump --errors` omitted a failed exec of a script](bug-errors-omits-failed-execve.md)
- [A watch event had no edge from the range delete that caused it](bug-etcd-watch-delete-unordered.md)
- [A path in `exclude` matched nothing](bug-exclude-by-path-never-matches.md)
- [An interpreter's option defeated `recording.exclude`](bug-exclude-bypassed-by-interpreter-option.md)
- [The expiry of one start deleted the index and checkpoints of others](bug-expiry-deletes-index-of-pinned-run.md)
- [`export -p` did not list a secret that another script identified](bug-export-subset-omits-secret.md)
- [A combination stopped keeping its runs once a repetition had expired](bug-failed-combination-expires-after-repetition.md)
- [A TCP Fast Open connection had no edges](bug-fast-open-has-no-edges.md)
- [A FIFO's offsets were wrong after the kernel discarded bytes](bug-fifo-offsets-after-discard.md)
- [A script whose shim never started was recorded as complete](bug-file-size-limit-drops-events-without-gap.md)
- [A flock that a child inherited counted as released by the parent](bug-flock-held-by-child.md)
- [A follower exceeded 4 GB in a run with many children](bug-follower-exceeds-4-gb-with-children.md)
- [Full stores expired nothing after a restart](bug-full-stores-never-expire-after-restart.md)
- [`GOMEMLIMIT` and `GODEBUG` affected `record`](bug-go-variables-affect-record.md)
- [A greeting counted as the reply to a command that timed out](bug-greeting-counts-as-reply.md)
- [`grep` missed files that `rm -r` deleted](bug-grep-omits-directory-relative-paths.md)
- [`why` said that a device had a change which was rolled back](bug-half-applied-after-rollback.md)
- [`history` took quadratic time in the size of a transaction](bug-history-large-transaction-hangs.md)
- [`history` omitted the writes to a row under another predicate](bug-history-omits-writes-to-row.md)
- [`REPRISE_HOME=/etc/reprise/` hid early refusals](bug-home-with-final-slash-hides-refusal.md)
- [The address of a hooked function differed at replay](bug-hook-address-diverges.md)
- [A hooked library crashed under `MemoryDenyWriteExecute=`](bug-hooked-library-under-mdwe.md)
- [A follower on a hung disk blocked every command on its run](bug-hung-store-disk-blocks-commands.md)
- [`why` blamed an error that the script ignored](bug-ignored-error-reported-as-cause.md)
- [The name of an imported run meant the longest import](bug-import-name-opens-other-recording.md)
- [Inferred gates deadlocked with the wait of a vfork](bug-inferred-gate-stalls-posix-spawn.md)
- [The index kept state for each child and inherited socket](bug-inherited-descriptors-times-children.md)
- [Children ran unrecorded under an inherited `ulimit -f`](bug-inherited-ulimit-unrecords-children.md)
- [A password in an INSERT was shown](bug-inserted-password-shown.md)
- [An interrupted `record` made a healthy host appear lost](bug-interrupted-record-shown-as-lost.md)
- [A signal that the script's own call raised was delivered late](bug-ioctl-signal-interrupts-next-wait.md)
- [Happens-before was wrong for threads across periods](bug-is-ordered-across-periods.md)
- [Homes issued under `umask 077` were unusable](bug-issued-home-unreadable-under-umask.md)
- [`commit comment check` counted as a check](bug-junos-commit-comment-hides-write.md)
- [`why` blamed another run for a keyword in a reply](bug-keyword-taken-for-copied-value.md)
- [A writer that was killed at a full pipe shifted the offsets](bug-killed-writer-shifts-pipe-offsets.md)
- [A script with 2,500 arguments was saved but could not be opened](bug-large-manifest-unreadable.md)
- [Replay held a copy of a large payload for every write](bug-large-payloads-inlined-at-once.md)
- [A command failed when the stores deleted the index that it was reading](bug-later-seals-end-running-command.md)
- [Replacing the executable link ended a new PID namespace](bug-link-child-ends-pid-namespace.md)
- [An acknowledged LREM, LTRIM or LSET had no edges](bug-list-trim-unordered.md)
- [`ls` computed EXPIRES from other inputs than the stores](bug-listed-expiry-time.md)
- [A check for a free port hid the server on that port](bug-listener-disables-inference.md)
- [A live replay's checkpoint fired PostgreSQL's event triggers](bug-live-checkpoint-fires-event-trigger.md)
- [The use of an expired etcd lease could not be reproduced](bug-live-etcd-expired-lease-diverges.md)
- [A contended etcd lock diverged at another revision](bug-live-etcd-lock-diverges.md)
- [Replies to unmodeled etcd methods were not compared](bug-live-etcd-method-not-compared.md)
- [HTTP/2 bodies in an unknown coding were not compared](bug-live-http2-brotli-reproduced.md)
- [A live replay deleted a key with a lifetime of 100 years](bug-live-long-ttl-key-deleted.md)
- [A longer undecoded reply counted as reproduced](bug-live-longer-reply-reproduced.md)
- [A sliding window exhausted the memory of a live replay](bug-live-memory-sorted-set.md)
- [SCAN over keys with a lifetime exhausted the memory of a live replay](bug-live-scan-expiring-keys-hangs.md)
- [`why` missed a lost update after an unused second read](bug-lost-update-hidden-by-reread.md)
- [`why` said that a dropped write took effect](bug-lost-write-reported-as-applied.md)
- [A Lua loop cost the index 5 ms for each call](bug-lua-loop-index-hangs.md)
- [A run that `ls` showed as kept with a newly marked one still expired](bug-mark-indexed-after-expiry.md)
- [`mark` withdrew a concurrent pin](bug-mark-withdraws-pin.md)
- [A memory limit made the ring overflow with a healthy agent](bug-memory-limit-overflows-ring.md)
- [A delivery was linked to a publish that preceded the subscription](bug-message-from-wrong-publisher.md)
- [The old process of a moved store stayed caught up](bug-moved-store-stays-caught-up.md)
- [A NETCONF dry run was decoded as a write](bug-netconf-test-only-shown-as-write.md)
- [The netmiko test failed now and then](bug-netmiko-test-flake.md)
- [Output of two scripts appeared against a recorded edge](bug-output-against-recorded-edge.md)
- [Output was wrong when one thread redirected it while another printed](bug-output-during-dup2.md)
- [A close inside a gap closed a cycle](bug-overflow-makes-run-unreplayable.md)
- [The page hid errors and omissions, and put a searched secret into its address](bug-page-hides-omissions.md)
- [A reply from two of three stores was cached as a fact](bug-partial-replies.md)
- [A password with a delimiter was masked only up to it](bug-partly-masked-password.md)
- [A pending SIGSEGV killed the script, and a pending SIGSYS was invisible](bug-pending-reserved-signals.md)
- [The gates between periods grew with the square of the number of children](bug-period-boundary-gates-quadratic.md)
- [`pin` failed for the run that filled the stores](bug-pin-fails-on-full-stores.md)
- [`pin` and `mark` succeeded without reaching a store](bug-pin-falls-back-to-import.md)
- [A timeout of process 1 restarted at each ignored signal](bug-process-1-timeout-restarts.md)
- [`history` showed the answer to a device's password prompt](bug-prompt-answer-shown.md)
- [Lengths proved the wrong order of two pushes](bug-push-length-reversed-proven.md)
- [Replay halted after a signal in a Python loop](bug-python-early-preemption-halts-replay.md)
- [`why` reported a race that a queue excludes](bug-queue-ordered-read-reported-as-race.md)
- [`why` confirmed a lost update between the tables of two schemas](bug-race-between-two-schemas.md)
- [New disks let the other side of a race expire](bug-race-neighbor-expires-after-disk-replacement.md)
- [A run that changed a directory through relative paths expired](bug-race-on-directory-not-kept.md)
- [A read of another script's redirected output had no edge](bug-read-of-redirected-output.md)
- [`why` missed a lost update through a replaced file](bug-read-of-replaced-file.md)
- [A reboot removed the order through files and local servers](bug-reboot-drops-order.md)
- [`recvmmsg` lost the sender of a later message](bug-recvmmsg-name-truncated.md)
- [A refused SQL login had no edges](bug-refused-sql-login-unordered.md)
- [A run that was removed while its spool was being resent came back](bug-removed-run-returns-from-spool.md)
- [The rest of a removed script stayed while its run name was in use](bug-removed-script-stays-while-name-is-in-use.md)
- [A row that a cascade removed reversed two writes](bug-replace-reversed-likely.md)
- [The recording held a program that had not run](bug-replaced-program-same-mtime.md)
- [`setrlimit`, `mlockall` and shared semaphores differed from the kernel and glibc](bug-resource-limit-variants.md)
- [A recent backup extracted in place left removed bytes in the bundles](bug-restore-in-place-keeps-removed-payload.md)
- [A backup extracted into the data directory revived removed runs](bug-restore-in-place-revives-runs.md)
- [`retention = "3M"` meant three minutes](bug-retention-in-months.md)
- [The ring could exceed a script's memory limit](bug-ring-exceeds-memory-limit.md)
- [`rm 4711` of an absent run removed another run](bug-rm-by-id-prefix.md)
- [`rm` failed when another program had filled the disk](bug-rm-fails-with-no-free-space.md)
- [A restarted full store freed no blobs](bug-rm-frees-no-blobs-on-full-store.md)
- [`rm` left events and code in the local cache](bug-rm-leaves-events-in-cache.md)
- [The stores kept the manifests of removed runs for ever](bug-rm-leaves-manifest-on-stores.md)
- [`rm` or `unpin` of a combination affected others of the same runs](bug-rm-releases-other-failed-combination.md)
- [`cp -f` overwrote a running program](bug-running-program-overwritten.md)
- [The first step of a long job expired while the job ran](bug-running-run-loses-earlier-step.md)
- [`why` said that a running script had ended](bug-running-script-reported-as-ended.md)
- [A script that started right after `rm` was saved without its code](bug-script-after-rm-lacks-code.md)
- [A search that stopped at a limit read as "nothing found"](bug-searches-truncate-silently.md)
- [A second restore emptied the store with the only copy of newer runs](bug-second-restore-empties-current-store.md)
- [Backups extracted in place on two stores made the third empty itself](bug-second-restore-in-place-loses-runs.md)
- [`/proc/self/exe` ran the new version after an upgrade](bug-self-exe-after-upgrade.md)
- [Replay started every script at once](bug-sequential-scripts-start-at-once.md)
- [Hosts with one boot ID were assumed to share a clock](bug-shared-boot-id-reverses-edges.md)
- [Shared memory of 32 bytes was taken for a semaphore](bug-shared-memory-of-32-bytes.md)
- [A signal during a computation did not end the next wait](bug-signal-lost-before-blocking-call.md)
- [SIGTERM did not end a wait for a hung mount](bug-sigterm-on-hung-mount.md)
- [A child that SIGTERM killed as it started was recorded as killed by SIGKILL](bug-sigterm-recorded-as-sigkill.md)
- [The retention simulation failed with seed 1200431](bug-simulation-checker-stalls-network.md)
- [`why` took an independent device for a replica](bug-skipped-device-reported-as-replica.md)
- [`why` said that a sleeping lock holder waited for a pipe](bug-sleeping-holder-reported-as-pipe-wait.md)
- [A lock hid a race between two snapshots](bug-snapshot-before-lock-race-denied.md)
- [The snapshot budget ignored a control group's limit](bug-snapshot-budget-ignores-control-group.md)
- [`--source` was ignored for a script behind a symbolic link](bug-source-edit-ignored.md)
- [Edits of unrecorded arguments, and the fix of a crash, were reproduced](bug-source-edit-reported-as-reproduced.md)
- [A secret that was split between accesses was shown](bug-split-secret-shown.md)
- [A damaged spool file took the code of intact files with it](bug-spool-loss-hides-missing-code.md)
- [An SQL query without a table had no edges](bug-sql-query-without-table-unordered.md)
- [A script could not map an SQLite file](bug-sqlite-file-mmap-enodev.md)
- [A second SQLite connection read outdated rows](bug-sqlite-wal-stale-read.md)
- [The agent discarded refusals by the policy of its start](bug-stale-policy-discards-refusal.md)
- [A `stat` on a hung mount stopped every thread](bug-stat-thread-blocks-process.md)
- [A rolling restart of the stores removed the order between two hosts](bug-store-restarts-drop-timing-edges.md)
- [The plan of a subset grew with the square of the number of children](bug-subset-plan-quadratic.md)
- [A live child in a time namespace was recorded as killed](bug-time-namespace-child-ended.md)
- [A write that timed out had no edge to the read that showed it](bug-timed-out-write-unordered.md)
- [A transient error set an intact spool file aside](bug-transient-spool-read-error-loses-events.md)
- [Children ran unrecorded after `ulimit -f`](bug-ulimit-unrecords-children.md)
- [Seven ways to wait for another script made no edge](bug-undocumented-missing-edges.md)
- [`why` said that a statement did not get a lock which it got](bug-unique-violation-reported-as-lock-wait.md)
- [A connect to a dead server shifted the later connections of a Unix socket](bug-unix-reconnect-paired-wrongly.md)
- [Unix sockets behind a symbolic link had no edges](bug-unix-socket-through-symlink.md)
- [`unpin` of one combination released the runs of another](bug-unpin-releases-other-combination.md)
- [A failed run with an unreadable manifest released its neighbors](bug-unreadable-failure-releases-neighbors.md)
- [`--until` stopped inside an exec or a vfork](bug-until-stops-inside-exec.md)
- [`verify` reported an intact older recording as lost](bug-verify-fails-on-superseded-id.md)
- [A replay stalled if a period ended during a vfork](bug-vfork-at-period-boundary.md)
- [Waiting for a process that is no child had no edge](bug-wait-for-other-script-exit.md)
- [A long computation before many untimed calls was a divergence](bug-watchdog-false-divergence.md)
- [`why` blamed a reply or a timeout only for coming last](bug-why-blames-last-reply.md)
- [`why` said that an innocent script removed an etcd lock](bug-why-blames-other-script-for-expired-lease.md)
- [`why` blamed an error after which the script had gone on](bug-why-confirms-handled-error.md)
- [`why` named only the last consumer of a list, even one that had returned its token](bug-why-names-one-token-holder.md)
- [The first conditions on the statements of `why` were too wide or too narrow](bug-why-statement-conditions.md)
- [A worker that its peers could not reach ended the replay](bug-worker-cut-off-from-peers.md)
- [A script went on writing after its alarm](bug-writes-continue-after-signal.md)
