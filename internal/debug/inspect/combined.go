package inspect

import "time"

// Overlap asks for the starts of other runs that may have influenced a process until some time.
type Overlap struct {
	ProcessIndex int
	End          time.Time
	// MaxEventCount bounds the size of all runs together.
	MaxEventCount uint64
	// SuspectPeer, unless it is empty, is the address of a peer whose last users are needed whatever keys they used.
	SuspectPeer string
}

// CombinedRuns is a recording together with other runs. Its own processes keep their indexes.
type CombinedRuns struct {
	// Analyzer is nil if no other run was opened.
	Analyzer *Analyzer
	// Runs names the other runs, and SkippedRuns those that were too large.
	Runs, SkippedRuns []string
	// RemoteStarts are the scripts that the process has started over SSH, or that those have, and that have not passed.
	RemoteStarts []RemoteStart
	// Omissions are the reasons, each a clause, for which requests of other runs may be missing.
	Omissions []string
	Close     func() error
}

// RemoteStart is a script that an SSH connection has started.
type RemoteStart struct {
	ProcessIndex int
	// Peer is the address of the SSH server.
	Peer string
}

// IsComplete reports whether no request of another run that Overlap selects is missing, by the clocks of the hosts.
func (c *CombinedRuns) IsComplete() bool { return len(c.Omissions) == 0 }
