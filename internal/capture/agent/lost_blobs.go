package agent

import (
	"fmt"
	"slices"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// markLostBlobs returns a segment in which every event that refers to a lost blob is a gap.
// A stream saves blobs before the segments that name them, so it learns of a loss in time.
func markLostBlobs(encoded []byte, isLost map[event.Hash]bool) ([]byte, error) {
	header, err := segment.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(header.Ranges, func(summary segment.Range) bool {
		return slices.ContainsFunc(summary.Blobs, func(hash event.Hash) bool { return isLost[hash] })
	}) {
		return encoded, nil
	}
	decoded, err := segment.Decode(encoded)
	if err != nil {
		return nil, err
	}
	encoders := make([]*segment.RangeEncoder, len(decoded.Ranges))
	for index, summary := range decoded.Ranges {
		encoder := new(segment.RangeEncoder)
		encoder.Reset(summary.Key, summary.FirstAccessCount)
		for _, e := range decoded.Events[index] {
			encoder.Append(new(removeLostReferences(e, encoder.GetSummary().NextAccessCount, isLost)))
		}
		encoders[index] = encoder
	}
	return segment.Encode(&decoded.Metadata, encoders)
}

// removeLostReferences returns e, a mapping without content (which event.FindGap reports), or a gap.
func removeLostReferences(e event.Event, accessCount uint64, isLost map[event.Hash]bool) event.Event {
	var kept event.Buffers
	for role, content := range e.Buffers.All() {
		if role&event.RoleReference == 0 || !hasLostBlob(content, isLost) {
			kept = kept.Append(role, content)
		} else if role.IsPayloadReference() {
			detail := fmt.Sprintf("the payload of %s was lost from the spool, or its file changed before it was saved", e.Call)
			return replaceByGap(&e, accessCount, event.GapDataLoss, detail)
		}
	}
	e.Buffers = kept
	return e
}

func hasLostBlob(reference event.Reference, isLost map[event.Hash]bool) bool {
	for hash := range reference.ListBlobs {
		if isLost[hash] {
			return true
		}
	}
	return false
}
