# What the shim assumes about the kernel and glibc

## Problem

The shim stands in for the kernel at an exec, a signal and a thread's exit, and rewrites glibc. It had been checked by running programs, not against what it
imitates. Common scripts replayed, but the two faults that reading had found suggested more.

## Method

Each assumption of `client/`, `internal/capture/shim` and `internal/capture/launch` was compared with Debian's sources of Linux 6.1.197, glibc 2.36 and 2.41, and man-pages 6.03.
Paths below are in those trees. For each suspected difference a case went into `internal/capture/shim/testdata`, which `TestShimKeepsNativeSemantics` runs natively, recorded
and replayed. The shim of `80cb96d` differed from the kernel in 12 of the first 17 cases. The cases also passed, once, linked with glibc 2.41. The machine ran Linux 7.3.

**Fixed** names the test. **Limit** is a difference that remains; those that a script is likely to meet are in [the manual](../docs/recording-effects.md).

## Trapping calls

| Assumption | Source | Result |
|---|---|---|
| A call is exempt by the address after its instruction or by the selector, and the trap restores `rax` | `kernel/entry/syscall_user_dispatch.c` | Holds |
| Dispatch comes before seccomp and ptrace | `syscall_trace_enter` in `kernel/entry/common.c` | Holds |
| Clone and exec turn dispatch off; a child inherits `gs` and an exec clears it | `kernel/fork.c`, `fs/exec.c`, `arch/x86/kernel/process.c` and `process_64.c` | Holds |
| A trap kills a thread that blocks or ignores `SIGSYS` | `force_sig_info_to_task` in `kernel/signal.c` | Holds, so the shim does neither |
| Every trapped call has an x86-64 number | `trigger_sigsys`; `arch/x86/include/asm/syscall.h` | **Fixed**: `int $0x80` made another call. It now fails. `TestCallOfAnotherArchitectureFails` |
| The script's stack has room for the frame of a trap | `get_sigframe` in `arch/x86/kernel/signal.c` | **Fixed**: it overwrote memory below a coroutine's stack, and crashed a Go library that Python had loaded. `small_stack` |
| Leaving a trap needs only the extended state, which the frame describes | `rt_sigreturn` in the same file; `arch/x86/kernel/fpu/signal.c` | Holds. The mask and alternate stack are unchanged |
| Two patterns cover glibc's frequent calls | 2.41's `nptl/cancellation.c` and x86-64 `syscall_cancel.S` | **Fixed**: none of its cancellable calls was patched. `TestCancellableSitesArePatched` |
| `MADV_POPULATE_WRITE` fails instead of raising `SIGBUS`, and in a read-only mapping; with length 0 it only validates | `mm/madvise.c` | Holds |

## Signals

| Assumption | Source | Result |
|---|---|---|
| A fault in a copy from the script's pointer reaches the shim | `force_sig_info_to_task` | **Fixed**: not while `SIGSEGV` was blocked or ignored, which includes its own handler. `bad_pointer`, `blocked_fault` |
| A signal that the shim needs may be delivered although the script blocks or ignores it | `rt_sigprocmask` and `do_sigaction` in `kernel/signal.c` | **Fixed**: it ran the handler, killed, or interrupted a wait. `blocked_reserved_signals`, `ignored_reserved_signal`. **Limit**: a pending `SIGSYS` is only in the shim, and a pending `SIGSEGV` must really be blocked |
| A thread can queue any `siginfo` to its own process | `do_rt_sigqueueinfo` | Holds if it passes its thread ID |
| The kernel knows when the alternate stack is in use | `on_sig_stack` in `include/linux/sched/signal.h` | **Fixed**: it goes by the stack pointer, which is the shim's during a call, so a second signal could overwrite the first frame. `calls_in_fault_handler` |
| Handlers need not honor `SA_ONSTACK` | `get_sigframe`, `do_sigaltstack` | **Fixed**. `alternate_stack`, `alternate_stack_in_spin_loop`. **Limit**: no `SS_AUTODISARM`, and `uc_stack` is not the script's |
| A thread starts without an alternate stack, and a forked or vforked child with its parent's | `copy_process` in `kernel/fork.c` | Imitated |
| A handler's mask starts from the mask that its frame restores | `signal_delivered`; `poll_select_finish` in `fs/select.c` | **Fixed**: after `sigsuspend`, `ppoll`, `pselect` and `epoll_pwait` it starts from their temporary mask. `temporary_mask` |
| A restart moves the instruction pointer back two bytes | `handle_signal` in `arch/x86/kernel/signal.c` | Holds for the shim's own calls |
| No handler looks at that pointer | 2.41's `nptl/pthread_cancel.c` and `cancellation-pc-check.h` | **Fixed**: `pthread_cancel` of a blocked thread hung with glibc 2.41. `restart_address` |
| Unwinders can leave a handler | 2.36's x86-64 `libc_sigaction.c`; `unwind_stop` in `nptl/unwind.c` | **Fixed**: they stopped at a stub or in the shim, which cuts a backtrace short and would skip destructors. `unwinding`, `cancellation` |
| A handler may inherit the rounding mode; `sigaction` returns what was set | `handle_signal`; `do_sigaction` | **Fixed**: the state is reset, and unknown flags and `SIGKILL` are dropped. `handler_environment`. **Limit**: at a call, a handler preserves only the state of `fxsave` |
| The frame's layout; `rt_sigreturn` ignores its reserved words and sets the mask and alternate stack | `arch/x86/include/asm/sigframe.h`; `restore_sigcontext`'s copy size; `restore_altstack` | Holds |
| A default action that is fatal kills | `sig_task_ignored`; pid_namespaces(7) | **Limit**: not in process 1, for which the shim notes an exit status too early. Not tested |
| A timer ends at an exec, is not inherited, and can be created | timer_create(2) | **Limit**: with `RLIMIT_SIGPENDING` used up, a handler waits for the thread's next call |

A second reading found five more faults. Each was reproduced by comparing a small program with its native run.

| Fault | Fix | Case |
|---|---|---|
| A handler that ran at a fault or preemption stayed on the stack that held that frame, whatever its `SA_ONSTACK` said | The frame moves if the handler needs the other stack | `stack_of_signal_after_fault`, `stack_of_signal_after_preemption` |
| A preemption overwrote the memory below an alternate stack of 2,048 bytes | It uses an alternate stack only from 4,096 bytes on | `preemption_with_small_alternate_stack`, which needs AVX-512 to fail |
| An interrupted call was restarted although the handler had changed the instruction pointer, and the script hung | Such a return abandons the call | `changed_resume_address` |
| `uc_sigmask` was empty at replay, so a handler that read it diverged | The signal's event has the mask | `saved_mask` |
| `SIG_IGN` did not discard a pending `SIGSEGV`, `SIGBUS` or `SIGSTKFLT`, which later killed the script | The kernel ignores the signal before the shim catches it again | `discarded_reserved_signal` |

## Threads and processes

| Assumption | Source | Result |
|---|---|---|
| A thread's robust list can be dropped at its exit | `exit_robust_list` and `handle_futex_death` in `kernel/futex/core.c`; `nptl/pthread_mutex_lock.c` | **Fixed**: the next lock hung. `robust_mutexes` |
| The kernel clears the child's word at an exit or exec while others share the memory, and wakes it as a shared futex | `mm_release` in `kernel/fork.c` | Holds. `exit_of_first_thread` |
| Without `exit_group`, the last thread's status is the process's | `synchronize_group_exit` in `kernel/exit.c` | Holds |
| glibc falls back when `clone3` or `rseq` gives `ENOSYS` | `clone-internal.c`, `rseq-internal.h` | Holds |
| The flags of `fork`, `posix_spawn` and `pthread_create` | `arch-fork.h`, `spawni.c`, `nptl/pthread_create.c` | Holds |
| `vfork` suspends the process | vfork(2) | **Limit**: natively only the calling thread, which here keeps the turn |
| The clock ID of another thread's CPU time | `include/linux/posix-timers.h` | Holds |
| The layout of `sem_t`, and its sharing flag | `sysdeps/nptl/internaltypes.h`, `nptl/sem_init.c`, `nptl/sem_post.c` | Holds |
| A shared semaphore needs only its counter and futex | `nptl/sem_wait.c`, `sem_clockwait.c`, `futex-internal.c` | **Limit**: no cancellation, no `EOVERFLOW`, no check of the clock, and `EINVAL` for a negative deadline |

## Exec and loading

| Assumption | Source | Result |
|---|---|---|
| At most four `#!` lines; trailing blanks always go | `exec_binprm` in `fs/exec.c`; `fs/binfmt_script.c` | **Fixed**: five, and only before a newline. `interpreter depth` |
| Page alignment is enough for a program | `maximum_alignment` in `fs/binfmt_elf.c` | **Fixed**. `segment_alignment` |
| Five entries of the auxiliary vector describe the program | `create_elf_tables` | Holds. `/proc/self/auxv` is a copy that keeps the shim's |
| Only a privileged process can correct `/proc/PID/exe` | `prctl_set_mm_map` in `kernel/sys.c` | Holds. The same call could correct `auxv` and `environ` without privilege; not built |
| Addresses are as random as natively | `load_elf_binary`; `arch_randomize_brk` | **Limit**: the program lies beside its libraries, and the heap has the range of a static program's |
| Without `PT_GNU_STACK` the stack is not executable | `arch/x86/include/asm/elf.h` | Holds |
| A process that can open the ring may keep it after its exec | `access_override_creds` in `fs/open.c`; `begin_new_exec` in `fs/exec.c` | **Fixed**: `setpriv` still has its capabilities at that point, and the next program can be traced by the new user. `TestReplayContinuesPastExecOfAnotherUser` |
| Without `AT_SYSINFO_EHDR` glibc makes system calls | `dl-parse_auxv.h`, `elf/setup-vdso.h`, `sysdep-vdso.h` | Holds |
| The vDSO's clock functions and their result types | `arch/x86/entry/vdso/vclock_gettime.c` | Holds |
| The dynamic loader passes `MAP_DENYWRITE`, which the kernel ignores, and relocates after mapping | `elf/dl-load.h`, `elf/dl-open.c`; mmap(2) | Holds |
| `MAP_FIXED_NOREPLACE` never replaces a mapping | mmap(2) | Holds |

## Limits, seccomp and the launcher

| Assumption | Source | Result |
|---|---|---|
| `RLIMIT_AS` counts untouched mappings; glibc sets it through `prlimit64` | `may_expand_vm` in `mm/mmap.c`; `do_prlimit`; `setrlimit64.c` | Holds. The older `setrlimit` call is not adjusted |
| No other limit counts the ring | `mlockall` in `mm/mlock.c` | **Limit**: `MCL_CURRENT` does |
| Every filter runs, so each needs the shim's prefix | seccomp(2); `kernel/seccomp.c` | Holds. A filter within the prefix's length of 4,096 instructions is refused |
| Strict mode allows four calls and kills only the thread | `__secure_computing_strict` | Holds |
| An exec resets handlers and the alternate stack; the parent death signal belongs to one thread | execve(2), prctl(2); `kernel/fork.c` | Holds |
| Signal actions matter only from the exec on | Go's `runtime/sigtab_linux_generic.go` | **Fixed**: during admission `SIGALRM` was lost, `SIGQUIT` printed goroutines and an ignored `SIGTERM` killed. `TestSignalDuringAdmissionHasItsInheritedAction`. **Limit**: while the runtime starts, for real-time signals, and for a blocked `SIGTERM`, which the runtime unblocks |
| `exec.LookPath` searches as `execvp` does | exec(3); `posix/execvpe.c` | **Fixed**: not without `PATH`. `TestCommandIsFoundWithoutPath` |

## The design that followed

Five of the signal faults had one cause: the kernel wrote its frames to the script's stacks.

| Option | Result |
|---|---|
| Disable the alternate stack during each call that a handler makes | Rejected on paper. It leaves a window, and fixes neither small stacks nor `SA_ONSTACK` |
| The shim's stack is the kernel's alternate stack, and the shim keeps the script's | Chosen. A fault or preemption copies the kernel's frame to the script's memory, where it is also the handler's, so unwinding needs nothing more. A trap now leaves no bytes behind, so a recording and its replay may patch different sites |

The shim also keeps the script's mask, which saves a system call per delivery. A Go library in Python now runs when recorded, but
only 1 of 3 such recordings replayed, because its threads are preempted between calls.

A stress program had four threads change masks, fault and vfork under a stream of seven kinds of signal: 40 of 40 runs lost no signal and replayed. With `kill -SEGV` in the stream,
40 of 40 died, which is the limit above. Holding those signals in the shim instead would hide them from `sigwait` and `signalfd`.

The fixes added about 90 lines. They were paid for by generating the thread and action layouts from Go, moving the refusal of `gs` and dispatch to the call table,
one clock path instead of three, one frame type instead of two, and inline assembly for `clone`.
