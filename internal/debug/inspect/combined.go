package inspect

import "time"

// CausalSubject is the script whose causal set is opened: the starts of other runs that may have influenced it.
type CausalSubject struct {
	// ProcessIndex is any process of the script.
	ProcessIndex int
	// Until, unless it is zero, omits the later calls of the script.
	Until time.Time
	// Message is the raw text with which it failed.
	Message string
	// MaxEventCount bounds the size of all scripts together.
	MaxEventCount uint64
	// SuspectPeer, unless it is empty, is the address of a peer whose last users are opened whatever keys they used.
	SuspectPeer string
}

// CombinedRuns is a recording together with scripts of other runs. Its own processes keep their indexes.
type CombinedRuns struct {
	// Analyzer is nil if no other run was opened.
	Analyzer *Analyzer
	// Runs names the other runs, and SkippedRuns those that were too large.
	Runs, SkippedRuns []string
	// Omissions are the reasons, each a clause, for which requests of other runs may be missing.
	Omissions []string
	Close     func() error
}

// PassingStart is a start of a script that exited with 0. ProcessIndex is its first process in Analyzer.
type PassingStart struct {
	Analyzer     *Analyzer
	Run          string
	ProcessIndex int
}

// PassingStarts are open until Close.
type PassingStarts struct {
	Starts []PassingStart
	Close  func() error
}
