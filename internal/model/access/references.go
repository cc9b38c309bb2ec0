package access

import (
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// startsWithPayloadReference is the check for each event. A payload precedes any other buffer.
func startsWithPayloadReference(e *event.Event) bool {
	return len(e.Buffers) != 0 && event.Role(e.Buffers[0]).IsPayloadReference()
}

// resolvePayloads returns a copy of e with its payloads, so that only those of files, which few callers need, remain references.
func (r *Reader) resolvePayloads(e *event.Event) (*event.Event, error) {
	for _, entered := range r.pending {
		if entered.Entry.Access == e.Access && entered.Description != nil && entered.Description.Kind == descriptor.KindFile {
			return e, nil
		}
	}
	buffers, err := r.resolveBuffers(e.Buffers)
	resolved := *e
	resolved.Buffers = buffers
	return &resolved, err
}
