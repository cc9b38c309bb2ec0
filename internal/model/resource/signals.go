package resource

// The sender of a signal and its target share the target's PID, with two exceptions. Each has a resource that all such senders and targets share.

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

var (
	// namespaceSignal stands for a target in a PID namespace, which knows itself by another PID than the sender does.
	namespaceSignal = newKernelUse("signal into a namespace", 0)
	// unrecordedSignal stands for a sender whose calls are not recorded.
	unrecordedSignal = newKernelUse("unrecorded signal", 0)
	// signalingPrograms are the commands of a privileged program that may send a signal.
	signalingPrograms = []string{"kill", "pkill", "killall", "fuser", "systemctl", "service"}
)

// appendSignalUses gives senders flagsRedirection, so that two of them do not conflict.
func appendSignalUses(uses []Use, e *event.Event) []Use {
	switch e.Call {
	case unix.SYS_KILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_PIDFD_SEND_SIGNAL:
		if e.Arguments[0] != 0 && e.Arguments[1] != 0 {
			return append(uses, namespaceSignal|flagsRedirection)
		}
	case unix.SYS_UNSHARE, unix.SYS_CLONE:
		if e.Arguments[0]&unix.CLONE_NEWPID != 0 {
			return append(uses, namespaceSignal)
		}
	case unix.SYS_SETNS:
		if e.Arguments[1] == 0 || e.Arguments[1]&unix.CLONE_NEWPID != 0 {
			return append(uses, namespaceSignal)
		}
	default:
		if isPrivilegedExec(e) && namesSignalingProgram(e) {
			return append(uses, unrecordedSignal|flagsRedirection)
		}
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
