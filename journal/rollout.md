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
