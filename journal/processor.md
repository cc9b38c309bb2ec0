# Replay on another processor

Every replay had run on the processor model that recorded it. With another answer from `cpuid`, glibc's loader searches other directories, so conda-forge's Python
and any program with `LD_LIBRARY_PATH` diverged before `main`.

## What is stored

| Option | Result |
|---|---|
| Record every `cpuid` as an event | Rejected for glibc. Each process would copy three pages and take dozens of traps |
| Store one table per host, and answer from it at replay | Not enough. Leaf 1 has the number of the core, which a program may print |
| Both: the table for glibc and `xgetbv`, events for all other code | Chosen |

The table is in each script's registration, without core numbers. Replay does nothing if it equals its own. Otherwise it patches glibc's sites, which the recording lists, so it
needs no `ARCH_SET_CPUID`. It uses that as well where it exists, for generated code.

## A processor that lacks features

The plan was to refuse. But servers have AVX-512 and most laptops do not, so that would have refused the usual case.

1. **Hide the missing features.** Even `date` then differed, in one `mmap`: the loader allocates memory for its list of directories.
2. **Hide them only after the loader has made that list.** The loader gets the recorded table. When it maps the first library, replay clears the bits in `struct cpu_features`, which no indirect function has read yet.
   That works from glibc 2.33 on, which exports the structure's address.
3. **Let `cpuid` take another path.** Static BusyBox asked for fewer leaves without `xsavec`. Replay now answers added ones from the table and skips those that are left out.

The third fault showed only in QEMU, which emulates the instructions too. The tests that change `cpuid` alone had missed it.

Seven scripts were recorded on an AMD EPYC with AVX-512: bash, two builds of Python, ZeroMQ, BusyBox, `etcdctl` and `openssl genpkey`. All were reproduced on QEMU's Intel Haswell under Linux 6.1, which
lacks 22 of the recorded features and `ARCH_SET_CPUID`.

`xsave` stores the registers that the processor really has. So on a larger processor replay reports its own size and hides `xsavec`, which makes glibc take that size.

## The baseline

`cpu_baseline` applies the same patches while recording. It is off by default: it takes AVX-512 and the SHA instructions from every script, and each exec copies pages of the loader.
It is for fleets whose programs print, or compute differently with, the features that they find.

## A gap, not a divergence

Replay goes on past a missing feature, a preemption and shared memory, and most such replays succeed. One that did not used to report `diverged` with a hint, which blames the script or the engineer's edit for
a limit of the recording. It now reports `gap`, with both calls. With `--source` it still reports a divergence, since the edit is the more likely cause.

Generated code has no patched sites. On QEMU's Haswell, Java's own `cpuid` made its replay differ, and the report blamed its shared memory. Replay now notes executable memory without a file. It then names
the missing `ARCH_SET_CPUID`, and makes `rdtsc` fault so that it can name that too.
