# Sources of modules, and added imports

## Problem

Python loads nearly every module from `__pycache__` and never reads its source. A recording therefore had no text for `list` and `source`, and nothing to edit for `--source`.
An edit that added `import pprint` diverged.

## Saving the source

| Option | Result |
|---|---|
| Hide the bytecode from the script | Not built: it changes the script, and makes it compile each module |
| Let the shim read the source | Not built: it slows the script, and the C client has no room |
| Decompile | Not built: there is no decompiler for current versions |
| The agent reads the source when it drains the first read of the bytecode (chosen) | The header in that read has the source's size and time, so a source that has changed since is left out |

The reference is a buffer of that read, so retention, export and deduplication need nothing new, and a replay does not fetch it. A lost source is no gap.
The lookup holds up the events of its process, and a source is not worth an overflow. So it has 500 ms, and a script has one such timeout at most.

Three alternating rounds of ten runs of `python3 -c "import requests, paramiko"`, on three busy cores:

| | Without sources | With sources |
|---|---|---|
| Time of a run | 256, 206, 214 ms | 222, 217, 209 ms |
| CPU time of the agent | 36.8, 32.3, 33.2 ms | 37.5, 34.1, 33.1 ms |
| Export of one run | 32.1 MB | 32.7 MB |

The guess was that the standard library would have to be left out. At this cost it was saved too, at first.
Those figures leave out the stores, where each source is one more blob of every start, and a start imports hundreds of modules. So only the modules outside the libraries are saved now.

For a start that imports `requests` and five own modules, that adds 5 blobs to 427 files of code, and 0.13% to its export of 25.3 MB.
Three alternating rounds of five starts took 225, 180 and 225 ms with release 0.4.0, and 195, 255 and 215 ms with the sources, on four cores of a busy machine.

## Added imports

This part is in commit 37dadcc8, and not in the product: an edit that imports a module which the recording lacks still diverges.

An import makes dozens of calls, and its first ones equal those of the next recorded import, so it cannot be cut out as a block. Each call is decided alone. One on a module, a library or a directory of `sys.path` that the
recording does not have next is answered from the same file elsewhere in the recording, or else from this machine. A recorded call on a file that was served so may then be left out.
Replayed code is untrusted, so only world-readable Python and shared libraries are served.

Answering "no such directory" for that of a script without imports failed: `zipimport` then examines each parent. It is now an empty directory.
Of 12 standard modules that were tried on 3.9, 3.11 and 3.14, three made another call as they loaded. The seed of `random` and the `uname` of `uuid` now get constant answers.
`subprocess` on 3.14 creates an epoll descriptor, and still diverges.
