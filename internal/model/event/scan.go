package event

import (
	"context"
	"errors"
	"io"
)

// ScanEvents passes the events of a process from firstIndex on to visit, until that returns false. It reuses their memory.
func ScanEvents(ctx context.Context, log Log, index int, firstIndex uint64, visit func(*Event) bool) error {
	reader, err := OpenBlocks(ctx, log, index, firstIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	for events := make([]Event, 256); ; {
		block, err := reader.ReadBlock()
		if errors.Is(err, io.EOF) {
			return nil
		}
		for err == nil && block.CountRemaining() > 0 {
			var count int
			count, err = block.DecodeEvents(events)
			for position := range events[:count] {
				if !visit(&events[position]) {
					return nil
				}
			}
		}
		if err != nil {
			return err
		}
	}
}
