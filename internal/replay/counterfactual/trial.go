// Package counterfactual answers the calls of a process that has left its recording.
//
// A trial asks what one process would have done with another input. Replay runs the process to
// the access before that input and copies it. A Kernel then serves the copy until it exits. The
// Kernel is a simulation: it looks each call up in the rest of the recording (recorded.go), treats
// sockets and pipes as byte streams in which a reply follows its request (streams.go), keeps
// virtual time (waits.go) and can replace files (files.go). It touches nothing real.
//
// The simulation is approximate, so a result means something only beside a control: the same
// trial without changes, which must end as the recording does. See journal/conflict-graph.md.
package counterfactual

// Trial is one run of a process with changed inputs.
type Trial struct {
	Process int
	// StartAccess is the access at whose Entry the process leaves the recording.
	StartAccess uint64
	Changes
	// Descendants makes the copy continue as a child at the fork that creates the first of these processes,
	// and so on for the others. The result is then that of the last one, up to its exit or its exec.
	Descendants []int
	// End, unless its Access is 0, limits the trial to the part of a loop that has that access.
	End TrialEnd
	// Respond returns the reply of a peer to a request that the recording lacks, or nil.
	Respond func(peerAddress string, request []byte) []byte
}

// TrialEnd stops a trial when it makes a request that Thread had made after Access, or a further maxNewSendCount that
// the recording lacks. The output of the trial is then what followed the last earlier request of that thread.
type TrialEnd struct {
	Access uint64
	Thread uint32
}

const maxNewSendCount = 64

// Changes are the inputs that differ from the recorded ones.
type Changes struct {
	Streams []StreamChange
	Files   []FileChange
	// WaitStatuses replaces the wait statuses of children, by process ID.
	WaitStatuses map[uint32]int64
	// SucceededAccesses holds calls on files that succeed whatever was recorded, and the creations of sockets whose connect does.
	SucceededAccesses []uint64
}

// StreamChange replaces bytes that the process receives from a socket or pipe.
type StreamChange struct {
	// Access is a send or receive on that descriptor. The change applies from there on.
	Access uint64
	// Old is replaced where it first occurs. If it is empty, New replaces all that arrives before the next send.
	Old, New []byte
}

// FileChange is the state of a file until the process opens it for writing.
type FileChange struct {
	// Opening, unless it is 0, restricts the change to the description that this access opened, as after the process wrote the file itself.
	Opening  uint64
	Path     string
	Content  []byte
	IsAbsent bool
}

// Write is a payload that differs from the recorded one.
type Write struct {
	// Accesses are the recorded sends that it stands for.
	Accesses []uint64
	Old, New []byte
	// Path is that of a regular file, and otherwise empty.
	Path string
	// IsPipe marks a pipe or a socket pair.
	IsPipe bool
}

// Result is what the process did in a trial.
type Result struct {
	// ExitCode is valid if HasExited. Otherwise StopReason names the call that could not be answered.
	HasExited  bool
	ExitCode   int
	StopReason string
	// IsBlocked means that it was stopped because all its threads waited.
	IsBlocked bool
	// Stdout and Stderr are what it wrote to the streams of its script.
	Stdout, Stderr []byte
	// Writes has an element for each changed request, and one for each pipe or file with changed content.
	Writes []Write
	// Skipped holds, in increasing order, the recorded sends on sockets and to files that it did not make,
	// and the accesses that created the sockets which it did not connect.
	Skipped []uint64
	// AppliedCount counts the changes of streams and files that reached it. A trial in which none did shows nothing.
	AppliedCount int
	// NewSendCount counts its sends to peers that stand for no recorded one.
	NewSendCount int
	// Forks holds the recorded accesses at which it started a child. Such a child did not run, and ended as recorded.
	Forks []uint64
	// SkippedCalls holds, in increasing order, the recorded accesses by a path that it did not make.
	SkippedCalls []uint64
	// UnknownPaths holds the paths that it looked up although the recording did not. It was told that they do not exist.
	UnknownPaths []string
	// Arguments and Environment hold those of its execve, if the trial ended there.
	Arguments, Environment []string
}
