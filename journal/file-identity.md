# Files that share state under different paths

## Problem

File requests were keys by path. A script that polled a directory had no edge from the create that it saw. Neither had the readers below a renamed directory or a replaced
symbolic link, the users of two hard links, a logger whose file was rotated, or two SQLite clients waiting for a range of bytes.

## Options

| Option | Result |
|---|---|
| A listing or a renamed directory as a wide footprint | Rejected. One wide footprint puts the whole file system, with every Python import, into one search |
| Further operations in a namespace of directories | Built for listings and dropped. They needed exceptions in the search and in every consumer of requests |
| The inode as the key | Rejected. Users look for paths, and a write to a replaced file must still conflict with the rename |
| A separate pass, by time | Chosen. A host has one clock and content is not compared, so the search would add nothing |

The scan copies an operation under the key of what it shares, and keeps the path as its label. A lookup is stored once, under its parent directory. Only after the scan, when the changed
names are known, is it copied to each changed ancestor. Copying it to all ancestors would multiply the operations of every import by the depth of its path.

File systems reuse inode numbers at once, which would chain all temporary files. An open with `O_CREAT` that finds an empty file with one link therefore starts a new file. That is wrong
if a script truncates a renamed file that another still has open; their later writes are ordered, but not those across the open.

A range of bytes is a field of the lock's key, so SQLite's fixed ranges use the ordinary rules for locks. Only if two different ranges of an inode overlap are all its locks ordered together.
