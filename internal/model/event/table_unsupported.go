package event

import "golang.org/x/sys/unix"

// These calls are gaps if they succeed, as any call outside the table is. The entries give the gaps a name.
func init() {
	for call, name := range map[Call]string{
		unix.SYS_ACCT: "acct", unix.SYS_BPF: "bpf", unix.SYS_CACHESTAT: "cachestat", unix.SYS_FANOTIFY_INIT: "fanotify_init",
		unix.SYS_FANOTIFY_MARK: "fanotify_mark", unix.SYS_FSCONFIG: "fsconfig", unix.SYS_FSMOUNT: "fsmount",
		unix.SYS_FUTEX_REQUEUE: "futex_requeue", unix.SYS_FUTEX_WAIT: "futex_wait", unix.SYS_FUTEX_WAITV: "futex_waitv",
		unix.SYS_FUTEX_WAKE: "futex_wake", unix.SYS_IOPERM: "ioperm", unix.SYS_IOPL: "iopl", unix.SYS_KEXEC_FILE_LOAD: "kexec_file_load",
		unix.SYS_KEXEC_LOAD: "kexec_load", unix.SYS_LISTNS: "listns", unix.SYS_LSM_GET_SELF_ATTR: "lsm_get_self_attr",
		unix.SYS_LSM_LIST_MODULES: "lsm_list_modules", unix.SYS_LSM_SET_SELF_ATTR: "lsm_set_self_attr",
		unix.SYS_MAP_SHADOW_STACK: "map_shadow_stack", unix.SYS_MEMFD_SECRET: "memfd_secret", unix.SYS_MIGRATE_PAGES: "migrate_pages",
		unix.SYS_MINCORE: "mincore", unix.SYS_MODIFY_LDT: "modify_ldt", unix.SYS_MOVE_MOUNT: "move_mount", unix.SYS_MOVE_PAGES: "move_pages",
		unix.SYS_PERF_EVENT_OPEN: "perf_event_open", unix.SYS_PIDFD_GETFD: "pidfd_getfd", unix.SYS_PKEY_MPROTECT: "pkey_mprotect",
		unix.SYS_PROCESS_MADVISE: "process_madvise", unix.SYS_PROCESS_MRELEASE: "process_mrelease", unix.SYS_PROCESS_VM_READV: "process_vm_readv",
		unix.SYS_PROCESS_VM_WRITEV: "process_vm_writev", unix.SYS_PTRACE: "ptrace", unix.SYS_QUOTACTL: "quotactl",
		unix.SYS_QUOTACTL_FD: "quotactl_fd", unix.SYS_REBOOT: "reboot", unix.SYS_REMAP_FILE_PAGES: "remap_file_pages",
		unix.SYS_SET_MEMPOLICY_HOME_NODE: "set_mempolicy_home_node", unix.SYS_SHMAT: "shmat", unix.SYS_SHMDT: "shmdt", unix.SYS_SYSFS: "sysfs",
		unix.SYS_IO_URING_ENTER: "io_uring_enter", unix.SYS_IO_URING_REGISTER: "io_uring_register",
		unix.SYS_USERFAULTFD: "userfaultfd", unix.SYS_USTAT: "ustat", unix.SYS_VHANGUP: "vhangup",
	} {
		specs[call] = Spec{Name: name, Flags: FlagUnsupported}
	}
}

// ProbedCalls affect the caller only through their result and the memory that their arguments lead to. If the table does not describe
// such a call, the shim compares that memory before and after it (client/record_probe.c), and replay goes on past the gap.
var ProbedCalls = []Call{
	unix.SYS_IOCTL, unix.SYS_FCNTL, unix.SYS_ACCT, unix.SYS_BPF, unix.SYS_CACHESTAT, unix.SYS_FANOTIFY_INIT, unix.SYS_FANOTIFY_MARK,
	unix.SYS_KEXEC_FILE_LOAD, unix.SYS_KEXEC_LOAD, unix.SYS_LISTNS, unix.SYS_LSM_GET_SELF_ATTR, unix.SYS_LSM_LIST_MODULES,
	unix.SYS_LSM_SET_SELF_ATTR, unix.SYS_MIGRATE_PAGES, unix.SYS_MINCORE, unix.SYS_MOVE_PAGES, unix.SYS_PERF_EVENT_OPEN,
	unix.SYS_PROCESS_VM_READV, unix.SYS_QUOTACTL, unix.SYS_QUOTACTL_FD, unix.SYS_REBOOT, unix.SYS_SYSFS, unix.SYS_USTAT, unix.SYS_VHANGUP,
}
