# Recording a host's jobs without editing them

Putting `reprise record --` before 3,000 commands is the largest cost of adopting Reprise. None of the rejected options was built.

| Option for cron | Verdict |
|---|---|
| A tracer on the cron daemon that rewrites each `exec` | One setting, but a paused tracer stops every job, which breaks the first invariant |
| A wrapper mounted over `/bin/sh` in the daemon's mount namespace | Every `sh` of every job then passes through it, which the scripts can observe |
| A preloaded library, set through PAM | More C in processes that are not recorded |
| **`SHELL=reprise-shell` in each crontab, set by one command** | Chosen. It is visible, and undoing it restores each byte. A new crontab needs the command again |

| Option for systemd | Verdict |
|---|---|
| A drop-in with a copy of `ExecStart` | A later edit of the unit has no effect, so the host runs an old command |
| A fixed `ExecStart` that looks up the original one | It would have to repeat systemd's quoting, specifiers and variables |
| **A drop-in that marks the service, and a generator** | Chosen. The copy is derived at each reload, systemd expands it, and it goes with the package |

## Changing only what can be verified

An independent test of the operator's tools found five ways in which `rollout` changed a job. Two came from a second implementation of systemd's loader, and two from a second copy of the crontab's shell.

| Option for the command and the order of a service | Verdict |
|---|---|
| Repair the own loader | 7 of 21 layouts of unit files differed, and each release of systemd can add more |
| `systemctl show` | It needs the running manager, which a generator cannot ask. Edits after the rollout would be unchecked |
| `systemd --test` | It runs the generators, and so this one again, and refuses to run as root |
| Store what the rollout has verified | Each edit of a unit would end its recording |
| **`systemd-analyze verify` in the generator, before and after the change** | Chosen. One call for all 227 units of a Debian host took 0.16 s, so a reload or a boot costs about 0.3 s more, and only on a host with a mark. The output is for debugging, but any change of its format ends in a refusal |

The dump has the words of a command, but not their quoting and prefixes. So the text still comes from the files, which systemd now names, and the second dump checks the result. This was not tried in a booted systemd.

| Option for the shell of a crontab | Verdict |
|---|---|
| Keep `SHELL`, and mark the copy as derived | An edit has no effect until the next rollout |
| Let `reprise-shell` read the crontab | Users cannot read their crontabs, and it does not know which job runs |
| **Rename `SHELL` to `REPRISE_SHELL`** | Chosen. The shell is named once. Deleting the line `SHELL=…/reprise-shell` gives `/bin/sh`, as deleting any `SHELL` line does |
