package access

import (
	"context"

	"reprise/internal/model/event"
)

// ResolvePlaintext returns a TLS input with its payload, which is a blob if it is large. It returns input itself otherwise.
func (s *Source) ResolvePlaintext(ctx context.Context, input *event.Event) (*event.Event, error) {
	reference := input.Buffers.Find(event.RolePayload | event.RoleReference)
	if len(reference) != len(event.Hash{}) {
		return input, nil
	}
	payload, err := s.log.ReadBlob(ctx, event.Hash(reference))
	resolved := *input
	resolved.Buffers = event.Buffers(nil).Append(event.RolePayload, payload)
	return &resolved, err
}
