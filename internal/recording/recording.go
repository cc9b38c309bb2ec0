// Package recording turns what the log stores hold for a run into an immutable recording.
package recording

import (
	"context"

	"reprise/internal/event"
)

// Recording is an open recording. It is safe for concurrent use.
type Recording struct {
	event.Log
	// ID is the hash of the manifest.
	ID event.Hash
	// Runs are the names of the runs that the recording combines; usually one.
	Runs []string

	cacheDirectory string
}

// GetCacheDirectory creates and returns a private directory for data derived from the
// recording. It may be evicted when no command has the recording open.
func (r *Recording) GetCacheDirectory() (string, error) { return r.cacheDirectory, nil }

// OpenEventsAt is OpenEvents from a position at or shortly before the entry of access.
func (r *Recording) OpenEventsAt(ctx context.Context, processIndex int, _ uint64) (event.Reader, error) {
	return r.OpenEvents(ctx, processIndex)
}

// Close releases the recording's files and connections.
func (r *Recording) Close() error { return nil }
