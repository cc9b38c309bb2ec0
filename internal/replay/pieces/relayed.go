package pieces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
)

// SeekableLog is the part of a recording.Recording that reads from the middle of a process.
type SeekableLog interface {
	ListProcesses() []event.Process
	OpenEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error)
}

// HasRelayedOutput reports whether a selected process has an event.CallRelayedOutput. Only a session with gates can
// tell when that takes effect.
func HasRelayedOutput(ctx context.Context, log SeekableLog, selected []int) (bool, error) {
	const concurrency = 64
	processes := log.ListProcesses()
	unrecorded := slices.DeleteFunc(slices.Clone(selected), func(index int) bool {
		return processes[index].Recorded || processes[index].AccessCount == 0
	})
	var isFound atomic.Bool
	err := parallel.RunWithLimit(ctx, len(unrecorded), concurrency, func(ctx context.Context, position int) error {
		index := unrecorded[position]
		reader, err := log.OpenEventsAt(ctx, index, processes[index].AccessCount)
		if err == nil {
			defer reader.Close()
		}
		for err == nil {
			var batch []event.Event
			if batch, err = reader.ReadBatch(); slices.ContainsFunc(batch, isRelayed) {
				isFound.Store(true)
				return nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return fmt.Errorf("read the last events of %s: %w", processes[index].Name, err)
	})
	return isFound.Load(), err
}

func isRelayed(e event.Event) bool { return e.Call == event.CallRelayedOutput }
