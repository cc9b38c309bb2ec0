package event_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// kernelTypes lists the buffers of each C type as CALL:ARGUMENT or CALL/SELECTOR:ARGUMENT. Any other buffer
// of fixed size must be an int.
var kernelTypes = map[string]string{
	"long": "sendfile:2 splice:1 splice:3 time:0 arch_prctl:1 fcntl/F_GET_RW_HINT:2 name_to_handle_at/1:3 msgsnd:1 msgrcv:1 ioctl/BLKGETSIZE:2",
	"struct __kernel_timespec": "recvmmsg:4 ppoll:2 select:4 pselect6:4 nanosleep:0 nanosleep:1 clock_nanosleep:2 clock_nanosleep:3 " +
		"clock_gettime:1 clock_getres:1 gettimeofday:0 sched_rr_get_interval:1 ioctl/SIOCGSTAMP_OLD:2 ioctl/SIOCGSTAMPNS_OLD:2",
	"struct __kernel_itimerspec":       "timerfd_settime:3 timerfd_gettime:1 setitimer:2 getitimer:1 timer_settime:3 timer_gettime:1",
	"struct __kernel_timex":            "adjtimex:0 clock_adjtime:1",
	"struct __user_cap_data_struct[2]": "capget:1",
	"char[16]":                         "prctl/PR_GET_NAME:1",
	"int[2]":                           "pipe:0 pipe2:0 socketpair:3 name_to_handle_at:2",
	"siginfo_t":                        "waitid:2 rt_sigtimedwait:1",
	"sigset_t":                         "rt_sigprocmask:2 rt_sigpending:0",
	"stack_t":                          "sigaltstack:1",
	"struct arpreq":                    "ioctl/SIOCGARP:2",
	"struct epoll_event":               "epoll_ctl:3 epoll_wait:1 epoll_pwait:1 epoll_pwait2:1",
	"struct f_owner_ex":                "fcntl/F_GETOWN_EX:2",
	"struct flock":                     "fcntl:2",
	"struct ifreq": "ioctl/SIOCGIFNAME:2 ioctl/SIOCGIFINDEX:2 ioctl/SIOCGIFFLAGS:2 ioctl/SIOCGIFADDR:2 ioctl/SIOCGIFDSTADDR:2 ioctl/SIOCGIFBRDADDR:2 " +
		"ioctl/SIOCGIFNETMASK:2 ioctl/SIOCGIFMETRIC:2 ioctl/SIOCGIFMTU:2 ioctl/SIOCGIFHWADDR:2 ioctl/SIOCGIFTXQLEN:2 ioctl/SIOCGIFMAP:2 " +
		"ioctl/SIOCGMIIPHY:2 ioctl/SIOCGMIIREG:2 ioctl/TUNSETIFF:2 ioctl/TUNGETIFF:2",
	"struct msginfo":                "msgctl/IPC_INFO:2 msgctl/MSG_INFO:2",
	"struct msqid64_ds":             "msgctl:2",
	"struct new_utsname":            "uname:0",
	"struct pollfd":                 "poll:0 ppoll:0",
	"struct rlimit":                 "getrlimit:1 prlimit64:3",
	"struct rusage":                 "wait4:3 waitid:4 getrusage:1",
	"struct seccomp_notif_sizes":    "seccomp:2",
	"struct sembuf":                 "semop:1 semtimedop:1",
	"struct semid64_ds":             "semctl:3",
	"struct seminfo":                "semctl/IPC_INFO:3 semctl/SEM_INFO:3",
	"struct serial_icounter_struct": "ioctl/TIOCGICOUNT:2",
	"struct serial_rs485":           "ioctl/TIOCGRS485:2 ioctl/TIOCSRS485:2",
	"struct serial_struct":          "ioctl/TIOCGSERIAL:2",
	"struct sigaction":              "rt_sigaction:2",
	"struct stat":                   "stat:1 lstat:1 fstat:1 newfstatat:2",
	"struct statfs":                 "statfs:1 fstatfs:1",
	"struct statx":                  "statx:4",
	"struct sysinfo":                "sysinfo:0",
	"struct termios":                "ioctl/TCGETS:2 ioctl/TIOCGLCKTRMIOS:2",
	"struct termios2":               "ioctl/TCGETS2:2",
	"struct fsxattr":                "ioctl/FS_IOC_FSGETXATTR:2",
	"struct timezone":               "gettimeofday:1",
	"struct tms":                    "times:0",
	"struct winsize":                "ioctl/TIOCGWINSZ:2",
	"struct io_uring_params":        "io_uring_setup:1",
	"struct mq_attr":                "mq_getsetattr:2",
	"struct shmid64_ds":             "shmctl:2",
	"struct shminfo64":              "shmctl/IPC_INFO:2",
	"struct shm_info":               "shmctl/SHM_INFO:2",
	"void *":                        "get_robust_list:1 get_robust_list:2",
	"__u64":                         "ioctl/BLKGETSIZE64:2",
}

// ethtoolTypes has the structure of each command. For a command that changes a setting, only the command's number is recorded.
var ethtoolTypes = map[int]string{
	unix.ETHTOOL_GLINK: "value", unix.ETHTOOL_GPAUSEPARAM: "pauseparam", unix.ETHTOOL_GFECPARAM: "fecparam", unix.ETHTOOL_GWOL: "wolinfo",
	unix.ETHTOOL_GRINGPARAM: "ringparam", unix.ETHTOOL_GCHANNELS: "channels", unix.ETHTOOL_GEEE: "eee", unix.ETHTOOL_GSET: "cmd",
	unix.ETHTOOL_GET_TS_INFO: "ts_info", unix.ETHTOOL_GMODULEINFO: "modinfo", unix.ETHTOOL_GCOALESCE: "coalesce", unix.ETHTOOL_GDRVINFO: "drvinfo",
	unix.ETHTOOL_GSTRINGS: "gstrings", unix.ETHTOOL_GSTATS: "stats", unix.ETHTOOL_GPERMADDR: "perm_addr", unix.ETHTOOL_GFEATURES: "gfeatures",
	unix.ETHTOOL_GMODULEEEPROM: "eeprom", unix.ETHTOOL_GLINKSETTINGS: "link_settings",
}

// The kernel's headers need these of libc's, whose other headers would conflict with them.
const headerPrologue = `
#define _SYS_SOCKET_H
#define _LIBC_LIMITS_H_
typedef unsigned long size_t;
struct sockaddr { unsigned short family; char data[14]; };
`

var kernelHeaders = strings.Fields(`asm/ioctls asm/siginfo asm/signal asm/stat asm/statfs asm/termios linux/capability linux/ethtool linux/eventpoll linux/fcntl
	linux/fs linux/if_arp linux/if_tun linux/mqueue linux/msg linux/shm linux/poll linux/prctl linux/resource linux/seccomp linux/sem linux/serial linux/sockios asm/sockios linux/stat
	linux/io_uring linux/sysinfo linux/times linux/timex linux/utsname`)

// getExpectedSize returns a C expression for the size of the buffer at argument, in the variant with selector.
func getExpectedSize(name string, selector uint32, argument uint8) string {
	general, byVariant := "sizeof(int)", ""
	for kernelType, buffers := range kernelTypes {
		for buffer := range strings.FieldsSeq(buffers) {
			call, isMatch := strings.CutSuffix(buffer, fmt.Sprintf(":%d", argument))
			switch call, constant, hasSelector := strings.Cut(call, "/"); {
			case !isMatch || call != name:
			case hasSelector:
				byVariant += fmt.Sprintf("%#x == (unsigned)%s ? sizeof(%s) : ", selector, constant, kernelType)
			default:
				general = "sizeof(" + kernelType + ")"
			}
		}
	}
	return byVariant + general
}

// The C compiler compares each size with the kernel's own headers.
func TestSizesAreTheKernels(t *testing.T) {
	var source strings.Builder
	source.WriteString(headerPrologue)
	for _, header := range kernelHeaders {
		fmt.Fprintf(&source, "#include <%s.h>\n", header)
	}
	requireEqual := func(subject string, actual any, expected string) {
		fmt.Fprintf(&source, "_Static_assert(%d == (%s), %q);\n", actual, expected, subject)
	}
	for call := range event.CallSignal {
		base := call.GetSpec()
		for _, variant := range append(slices.Clone(base.Variants), event.Variant{Spec: *base}) {
			for _, buffer := range variant.Spec.Buffers {
				if buffer.Size > 1 { // not an array of bytes
					subject := fmt.Sprintf("%v/%#x:%d", call, variant.Selector, buffer.Argument)
					requireEqual(subject, buffer.Size, getExpectedSize(base.Name, variant.Selector, buffer.Argument))
				}
			}
		}
	}
	for command, name := range ethtoolTypes {
		requireEqual(name, event.EthtoolLayouts[command].HeaderSize, "sizeof(struct ethtool_"+name+")")
	}
	for command, field := range map[int]string{
		unix.ETHTOOL_GSTRINGS: "len", unix.ETHTOOL_GSTATS: "n_stats", unix.ETHTOOL_GPERMADDR: "size", unix.ETHTOOL_GFEATURES: "size",
		unix.ETHTOOL_GMODULEEEPROM: "len", unix.ETHTOOL_GLINKSETTINGS: "link_mode_masks_nwords",
	} {
		layout := event.EthtoolLayouts[command]
		requireEqual(field, layout.CountOffset+layout.CountShift/8, fmt.Sprintf("__builtin_offsetof(struct ethtool_%s, %s)", ethtoolTypes[command], field))
	}
	for name, value := range map[string]int{
		"FIONBIO": event.IoctlSetNonblocking, "FIONCLEX": event.IoctlClearCloseOnExec, "FIOCLEX": event.IoctlSetCloseOnExec, "FIOASYNC": event.IoctlSetAsync,
	} {
		requireEqual(name, value, name)
	}

	compile := exec.CommandContext(t.Context(), "cc", "-fsyntax-only", "-xc", "-")
	compile.Stdin = strings.NewReader(source.String())
	if output, err := compile.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
