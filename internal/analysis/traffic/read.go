package traffic

import (
	"context"
	"errors"
	"io"

	"reprise/internal/model/descriptor"
)

// ReadRequests decodes the requests of one process to all its peers and files. Their IDs are the
// same in every reading of a recording. Different processes may be read concurrently.
func (r *Resolver) ReadRequests(ctx context.Context, processIndex int, handler Handler) error {
	reader, err := r.source.OpenTransient(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	decoder, table := NewDecoder(processIndex, r.source.ListProcesses()[processIndex].Script, r, handler), reader.GetTable()
	table.OnRelease = func(description *descriptor.Description) { decoder.Release(description, reader.GetLastEntry()) }
	for {
		current, made, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return decoder.Close(ctx, reader.ListPending(), table)
		}
		if err == nil {
			err = decoder.AddEvent(ctx, current, made, table)
		}
		if err != nil {
			return err
		}
	}
}
