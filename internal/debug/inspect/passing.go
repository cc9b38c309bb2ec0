package inspect

// PassingStart is a start of a script that exited with status 0 and has no gap.
type PassingStart struct {
	// Analyzer has the script, and the other scripts of its run unless those are large. Starts of one run may share it.
	Analyzer *Analyzer
	// ProcessIndex is the script's first process in Analyzer.
	ProcessIndex int
	// Run is the raw name of its run.
	Run string
}

// PassingStarts is the result of Analyzer.OpenPassingStarts.
type PassingStarts struct {
	// Starts are sorted by their distance in time from the start that they are compared with.
	Starts []PassingStart
	Close  func() error
}
