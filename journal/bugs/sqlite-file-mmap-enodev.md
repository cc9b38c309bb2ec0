# A script could not map an SQLite file

An independent test of the client found that `mmap` of a database failed with `ENODEV` once the script had used SQLite. So did that of any file that starts like a database of nscd.

The shim refuses the mappings of SQLite and glibc, which then read instead, and it recognized them by the file's content alone. It now also requires their descriptor:
one on which SQLite took its lock or read its header, or one that was received over a socket.

Test: `TestScriptMayMapDatabaseFile`.
