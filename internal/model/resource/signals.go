package resource

// The sender of a signal and its target usually share the target's PID. They do not across PID namespaces, for an inherited
// process group, or if the sender is not recorded. All senders and all targets therefore also share one resource.

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

var (
	receivedSignal = newKernelUse("any signal", 0)
	// sentSignal does not conflict with itself in an earlier release, which takes it for a file.
	sentSignal = receivedSignal | flagsRedirection
	// signalingPrograms are the commands of a privileged program that may send a signal.
	signalingPrograms = []string{"kill", "pkill", "killall", "fuser", "systemctl", "service"}
)

// IsGuess reports whether the use names no certain resource. Only Set.MayConflict matches it.
func (u Use) IsGuess() bool { return u == Unknown || u == receivedSignal || u == sentSignal }

// MayConflict reports whether only a guess, in the set or as use, connects the two.
func (s Set) MayConflict(use Use) bool {
	return s.guesses[Unknown] || use == Unknown && len(s.byName)+len(s.guesses) > 0 ||
		use == sentSignal && s.guesses[receivedSignal] || use == receivedSignal && s.guesses[sentSignal]
}

func appendSignalUses(uses []Use, e *event.Event) []Use {
	var isSent bool
	switch e.Call {
	case unix.SYS_KILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_PIDFD_SEND_SIGNAL:
		isSent = e.Arguments[1] != 0
	default:
		isSent = isPrivilegedExec(e) && namesSignalingProgram(e)
	}
	if isSent {
		return append(uses, sentSignal)
	}
	return uses
}

func namesSignalingProgram(exec *event.Event) bool {
	isSignaling := func(word string) bool { return slices.Contains(signalingPrograms, path.Base(word)) }
	for role, argument := range exec.Buffers.All() {
		if role == event.RoleArgument && slices.ContainsFunc(strings.Fields(string(argument)), isSignaling) { // it may be the command of a shell
			return true
		}
	}
	return false
}

// mayBeKilled reports whether e shows a signal that another run may have sent, or a descriptor through which one may arrive.
func mayBeKilled(e *event.Event) bool {
	var signal unix.Signal
	switch {
	case e.Kind == event.KindEnd && e.Result == event.UnknownStatus:
		return true
	case e.Kind == event.KindEnd:
		signal = unix.WaitStatus(e.Result).Signal()
	case e.Kind == event.KindEntry && e.Call == event.CallSignal:
		signal = unix.Signal(e.Arguments[0])
	case e.Kind == event.KindExit && e.Call == unix.SYS_RT_SIGTIMEDWAIT:
		signal = unix.Signal(e.Result)
	case e.Call == unix.SYS_SIGNALFD || e.Call == unix.SYS_SIGNALFD4:
		return true
	}
	return signal > 0 && signal != unix.SIGCHLD && signal != unix.SIGPIPE
}
