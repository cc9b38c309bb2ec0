package checkpoint

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"reprise/internal/model/event"
)

// Entry is what a Store knows of a checkpoint without reading it.
type Entry struct {
	// Time is on the clock of event.Event.Time. The script's entries and exits from then on follow the checkpoint.
	Time, Size int64
	// ID is the start of the content's SHA-256, and BaseID is Script.BaseID.
	ID, BaseID uint64
	// Work is the estimated CPU time of a replay up to the checkpoint.
	Work time.Duration
}

// NewEntry sets the fields that follow from the content.
func NewEntry(time int64, content []byte) Entry {
	hash := sha256.Sum256(content)
	return Entry{Time: time, Size: int64(len(content)), ID: binary.BigEndian.Uint64(hash[:])}
}

// Store keeps the checkpoints of replays. Those of different versions are separate. It is safe for concurrent use.
type Store interface {
	// ListCheckpoints returns the entries by ascending Time.
	ListCheckpoints(script *event.Script, version string) []Entry
	ReadCheckpoint(ctx context.Context, script *event.Script, version string, entry Entry) ([]byte, error)
	SaveCheckpoint(ctx context.Context, script *event.Script, version string, entry Entry, content []byte) error
}
