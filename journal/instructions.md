# Instructions that make no system call, and Go programs

ZeroMQ, `gpg` and `std::random_device` diverged with no gap, because they execute `rdtsc`, `rdrand` or `rdseed`. Static and Go programs were not
recorded at all: a shell script around `etcdctl` had no edges and no output. Go's runtime executes `rdtsc` too, so the second problem needed the first solved.

## Making the instructions trap

| Option | Result |
|---|---|
| `PR_SET_TSC` | Rejected. It does nothing for `rdrand`, and the shim's own two timestamps per access would each take 2.8 µs instead of 12 ns |
| Hide `rdrand` from `cpuid` | Rejected. It needs `ARCH_SET_CPUID`, which many processors lack, and takes a source of entropy from the script |
| `ud2` over each site | Rejected. A thread may block SIGILL, and the shim would need a table to know what was there |
| `hlt` over the byte `0f` | Chosen. It raises SIGSEGV, which the shim never lets a script block, and the remaining bytes still say which instruction it was |

The same one-byte patch serves the vsyscall page. It turns the constant `0xffffffffff600000` into an address that faults, in the `mov` of old C libraries
and in the variable of old Go runtimes. That replaced the plan of a substitute vDSO, which every program would have paid for.
conda-forge's `etcdctl` 3.4.9, built with Go 1.13, replays with it.

The kernel's signal frame has 3.4 kB, which a goroutine's stack cannot take. So it goes to an area of the thread, and the instruction is then an ordinary call,
at which threads may switch and handlers may run.

## Finding the sites

A wrong site corrupts data, and OpenSSL keeps its tables in `.text`. The first plan was to decode only the functions of `.eh_frame`. Go and BusyBox have none, and it would
have needed three parsers. Instead the scanner decodes from each of the 15 possible starts 256 bytes before a candidate, to 128 bytes after it. It drops a sequence at any
instruction that applications do not use, and all that remain must agree. It needs only the lengths of instructions, so it has its own table of 150 lines.

It was compared with `objdump` on 2,331 programs and libraries of Debian 12 and conda-forge. Both found 1,089 sites, and the scanner found none that `objdump` did not. Of the 29 others,
21 are the loader's `rdtsc`, which is left out on purpose. The remaining 8 are in `shellcheck`, libcrypto and GnuTLS. All three have data in `.text`, where `objdump` also decodes; they were not examined further.

| File | Scan |
|---|---|
| libcrypto | 8 ms |
| `etcdctl` | 16 ms |
| OpenTofu | 59 ms |
| Node | 145 ms |

### Code or data

A short table between two functions can be valid code: four bytes `0f 31 90 c3` after a `ret` were patched, and the program printed another number. The first fix judged a site outside `.eh_frame`
by the closest symbol or reference before it. A `lea` is ambiguous, so it still patched a table that only stripped assembly refers to, and left a function that only a pointer leads to unpatched without a gap.

The fault of that model was that it had to answer yes or no. There are now three answers. The scanner follows the control flow within 4 KiB of each candidate, from unwind entries, function symbols and
the targets of calls, and stops after a call if the next address is used as data. What it reaches is patched, as are the cases of a `switch`. What a load refers to is data. The rest is left alone and
listed in the recording, so that a replay that differs halts at a gap with its offset.

On 3,565 programs and libraries of Debian 12, conda-forge and the Google Cloud SDK, the two versions took 11.4 and 11.6 s, and agreed on all but about 90 of 2,650 sites:

| Difference | Sites |
|---|---|
| The old version patched the middle of `mov (%rdi), %rcx; xor %eax, %eax` in the Spanner emulator. The linker had padded with one zero byte, from which all 15 decodings agreed on the wrong boundaries | 1 |
| Newly found `cpuid` in Node and GnuTLS | 6 |
| `cpuid` and `xgetbv` of Chromium, which has no unwind tables, are no longer patched | 55 |
| Newly listed as unrecorded in `shellcheck`, whose compiler puts a table before each function | 18 |

Execute-only pages would tell data from code exactly, but need protection keys, which this processor lacks. Hardware breakpoints need `perf_event_open`, which Debian forbids to users, and there are four.

Bun's two `rdrand` were left alone, and its HTTPS diverged on Intel processors; BoringSSL does not use them on AMD's unless `OPENSSL_ia32cap='|0x40000000'`. The file has `.eh_frame_hdr` but no `.eh_frame`,
and the only call has the `addr32` prefix with which a linker pads a relaxed call. The scanner now reads both, and takes a read of the carry flag as proof of an `rdrand` amid valid code.
On 1,527 files with 2,676 sites, that changed only those two. One `rdtsc` and 11 `cpuid` or `xgetbv` of Bun remain listed as unrecorded.

### Generated code

`rdrand` cannot be made to fault. Calling every divergence of a program with generated code a gap would hide faults of Reprise in all of Node and Java. So after a divergence replay searches that code in the
stopped process, and reports a gap if it finds such an instruction, or if some of the code has been unmapped.

## Getting the sites to the shim

| Option | Result |
|---|---|
| Patch only what an earlier script has caused to be scanned | Rejected. The first run of a rarely used tool, on each host and after each upgrade, is the one that an engineer wants to replay |
| A file of sites per library | Rejected. Three more system calls for each library of each process |
| One table per host, and a request with the descriptor on a miss | Chosen. Three system calls per exec. The descriptor also covers deleted files, and the agent trusts nothing else |

The wait is bounded by 2 s, once per script. In a virtual machine under QEMU's software emulation that timeout expired for `etcdctl`, whose replay then halted at a gap that named the file.
The scan had read Go's function table with two system calls for each of 8,192 functions, and now reads three blocks.

The first version made each exec 1.6% slower, in 60 alternating pairs of 100 execs. glibc's adaptive mutex has one `rdtsc`, and its patch copied two pages in every process. It only varies the number of spins,
so it is left alone, and the ratio became 0.99.

## Go's threads

With the instructions recorded, `etcdctl` replayed, but a program with four busy goroutines did in only 2 of 4 recordings. The runtime waits for other threads in loops without a system call.
Each such wait took 100 ms and ended in a preemption at an unknown point.

So the entries of `mallocgc`, `lock2`, `memmove` and four functions of the scheduler and the collector count as steps, as `malloc` does in C. The scanner writes the stubs as further sites, and the shim
has only the trap. The padding between functions would have been the obvious place for them, but Go's signal handler looks up the address in its tables. That program then replayed 50 of 50 times.

A program under Go's CPU profiler still had such preemptions, in `mallocgc` itself. The wrong guess was another loop in the runtime. The addresses were first writes to new memory, and the likely cause is that a page fault counts as
CPU time: the request for a step and its deadline both passed within one fault. A thread now gets until the next request. Recordings with such a gap fell from 4 of 7 to 0 of 12, on a busy machine.

A loop that runs for 100 ms without allocating or copying is [found by its registers](threads.md#finding-a-preemption-by-its-registers).

## Go's TLS

`etcdctl` over TLS replayed, but its requests were ciphertext and gave no edges. The same stubs now record the plaintext of `crypto/tls`: at each `ret` of `Read`, and at the entry of `writeRecordLocked`.
The descriptor is found by following the connection's first field through any wrappers.

- The first version trusted the compiler to keep the receiver in the word that the caller reserves for it. `Write` does not, and its plaintext was attributed to standard input. A stub now saves it.
- The second recorded a write when it returned, as for OpenSSL. In Go another goroutine may have read the reply by then, so it is recorded before its ciphertext is sent.

With 4,000 requests each over HTTP/1.1, HTTPS and HTTP/2 on a busy machine, every request was paired with its own reply.

## Leaving out Reprise itself

`reprise` is a static Go program, and reads the private keys of its host. Comparing inodes would miss another release, so the shim reads the main package from the build information.
