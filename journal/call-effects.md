# One table of what each call does

## Problem

A script failed because another run had called `setxattr` on its file, and retention let that run expire. The index had `setxattr` in its list of
writes, and retention's list lacked it. Other lists had drifted too: trials lacked `epoll_pwait2`, the inspector `creat`, the descriptor table `signalfd`, and
the index `fsetxattr`, `listxattr` and `mount`. Four packages parsed `struct stat`, and three `struct flock`.

## Options

| Option | Result |
|---|---|
| Add the missing calls to each list | The next call would be missed again |
| More bits in `Spec.Flags` | A bit cannot say which of two paths is changed, or which argument holds a timeout |
| Typed columns beside each `Spec` | Chosen: `event.Effects`. `TestEachPathHasAnEffect` fails for a path without one |

The conversion of the readers changed no digest of the index.

## What the table then showed

A `RolePath` buffer is often no path: the name of an attribute, the content of a symbolic link. Retention had counted the content of a link as a written file.

Retention saw only calls that name a path, but `flock`, `fchmod` and `fsetxattr` work on a descriptor that was opened for reading. A marker that turns all reads
of such a run into writes needs no state, but each user of `flock` would conflict with every reader of `/etc/passwd`. So the agent follows descriptors, in
`resource.Tracker`. It forgets them at a restart, and does not know those that a script inherited from an unrecorded process.

The shim does not capture the timeout of `epoll_pwait2`. A trial that would have to wait for it stops without a result.
