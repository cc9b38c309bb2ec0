package launch

// The code in this file runs before the Go runtime has started; see entry.go.

import "golang.org/x/sys/unix"

// RuntimeSignalTable is the layout of the Go runtime's sigtable. The runtime neither handles nor unblocks a signal without flags.
type RuntimeSignalTable [signalCount]struct {
	flags int32
	_     string // the name
}

// runtimeSignals.table is set by packaging/postlink, since the linker forbids a reference to it.
var runtimeSignals = struct {
	table    *RuntimeSignalTable
	isInFile bool // keeps the variable out of the BSS
}{isInFile: true}

// commandSignals are the fatal signals that the runtime does not need, including the real-time ones from 34 on.
const commandSignals uint64 = 1<<(unix.SIGHUP-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) | 1<<(unix.SIGILL-1) | 1<<(unix.SIGTRAP-1) |
	1<<(unix.SIGABRT-1) | 1<<(unix.SIGUSR1-1) | 1<<(unix.SIGUSR2-1) | 1<<(unix.SIGALRM-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGSTKFLT-1) |
	1<<(unix.SIGXCPU-1) | 1<<(unix.SIGVTALRM-1) | 1<<(unix.SIGPROF-1) | 1<<(unix.SIGIO-1) | 1<<(unix.SIGPWR-1) | (1<<64 - 1<<33)

// preserveCommandSignals makes the runtime leave the inherited action and mask of commandSignals as they are.
func preserveCommandSignals() {
	for number := uint(1); number < signalCount && runtimeSignals.table != nil; number++ {
		if commandSignals>>(number-1)&1 != 0 {
			runtimeSignals.table[number].flags = 0
		}
	}
}
