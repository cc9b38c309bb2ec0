# Starting under a low address space limit

Below about 55 MB of `ulimit -v`, or 35 MB of `ulimit -d`, the kernel killed `reprise record` with SIGSEGV while it loaded the binary, so the command did not run and
nothing said why. 32 MiB of that is one zero-initialized array, `crypto/internal/fips140/drbg.memory`, which only FIPS mode uses.

| Option | Result |
|---|---|
| Replace the standard library's file with `-overlay` | Rejected without a trial: it patches cryptographic code and breaks with each Go release |
| A second, small executable for `record` | Rejected: one file is the whole installation |
| A stub as the only loaded segment, which maps the rest from `/proc/self/exe` | Would work under any limit. Rejected without a trial: every command would depend on `/proc`, and debuggers on our own segment table |
| Shorten the zero-initialized segment after linking, and map the array in the entry point once the limits are checked | Chosen. The command now runs at `ulimit -v 20000` and `-d 4000` with an 18 MB binary |

The build fails if a Go release moves or removes the array.

## Below the size of the binary

That left a silent death below 23 MB. The rejected stub needs no `/proc` after all: `mremap` extends a mapping of a file without a descriptor. The kernel now maps one page of the text and one of the
read-only data, and 40 instructions extend both. Under a hard limit that is too low for the runtime anyway, they install a handler that maps each page at its first use. The code that saves the refusal and runs the
command unrecorded then works unchanged, where a fallback in assembly would have lost the run's gap. Under QEMU's user-mode emulation `mremap` fails, and the first version crashed; it now maps `/proc/self/exe` there. The price is that `strip` breaks the installed binary, and that debuggers and `perf record -- reprise` need `build/linked/reprise`.
