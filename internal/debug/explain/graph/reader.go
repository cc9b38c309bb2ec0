// Package graph reads the requests of a recording into a conflict graph, and finds what a failure can depend on.
// The nodes are the operations of actors, and the edges their conflicts over footprints, locks and files.
// It states what was recorded, and judges nothing. Its text is masked and escaped, as in package inspect.
package graph

import (
	"sync"

	"reprise/internal/debug/inspect"
)

// Reader loads the requests and the failures of one recording. It is safe for concurrent use.
type Reader struct {
	*inspect.Analyzer
	// OnProgress, if not nil, receives the name of each stage as it starts.
	OnProgress func(stage string)

	lifetimesOnce     sync.Once
	lifetimes         Lifetimes
	protocolNamesOnce sync.Once
	// protocolNames is indexed by channel.
	protocolNames map[uint64]string
}

// ReportProgress calls OnProgress, if it is set.
func (r *Reader) ReportProgress(stage string) {
	if r.OnProgress != nil {
		r.OnProgress(stage)
	}
}
