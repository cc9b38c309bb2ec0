package launch

import (
	"os"
	"os/signal"

	"golang.org/x/sys/unix"
)

// blockedSignals receives the signals that the caller has blocked and the Go runtime has unblocked.
var blockedSignals chan os.Signal

// discardedSignals are the fatal signals that the Go runtime's handler would discard, including the real-time ones from 34 on. They are blocked until restoreSignalActions.
const discardedSignals uint64 = 1<<(unix.SIGUSR1-1) | 1<<(unix.SIGUSR2-1) | 1<<(unix.SIGALRM-1) | 1<<(unix.SIGXCPU-1) | 1<<(unix.SIGVTALRM-1) |
	1<<(unix.SIGPWR-1) | 1<<(unix.SIGIO-1) | (1<<64 - 1<<33)

// restoreSignalActions gives the signals that the runtime does not need their inherited actions.
func restoreSignalActions() {
	const firstRealTimeSignal = 34 // the runtime uses the two before it
	numbers := []unix.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGABRT, unix.SIGUSR1, unix.SIGUSR2,
		unix.SIGALRM, unix.SIGTERM, unix.SIGXCPU, unix.SIGVTALRM, unix.SIGPWR, unix.SIGIO}
	for number := unix.Signal(firstRealTimeSignal); number < signalCount; number++ {
		numbers = append(numbers, number)
	}
	var runtimeMask uint64
	exchangeMask(unix.SIG_BLOCK, nil, &runtimeMask)
	blockedSignals = make(chan os.Signal, len(numbers))
	for _, number := range numbers {
		if (inherited.mask&^runtimeMask)>>(number-1)&1 != 0 {
			signal.Notify(blockedSignals, number)
		} else {
			exchangeAction(int(number), &inherited.actions[number], nil)
		}
	}
	exchangeMask(unix.SIG_UNBLOCK, new(discardedSignals&^inherited.mask), nil)
}

// requeueBlockedSignals makes those signals pending for the calling thread, which is about to execute the command.
func requeueBlockedSignals() {
	for len(blockedSignals) > 0 {
		number, _ := (<-blockedSignals).(unix.Signal)
		exchangeMask(unix.SIG_BLOCK, new(uint64(1)<<(number-1)), nil)
		_ = unix.Tgkill(os.Getpid(), unix.Gettid(), number) // the thread exists
	}
}
