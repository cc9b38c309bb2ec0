# `/proc/self/exe` ran the new version after an upgrade

An independent test of the client found that a program that starts a worker from `/proc/self/exe` got the file that had replaced it, or `ENOENT`.

The shim substituted the program's path, even where the kernel's link already named the right file. It now leaves that link alone. Where the link still names the shim, it
checks that the path has the same inode, and fails rather than run another program. The late replacement of the link had the same mistake.

Test: `TestUpgradeDoesNotAffectRunningProgram`.
