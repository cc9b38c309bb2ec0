package recording

// An agent of release 0.1.0 listed no files or bound addresses in its segment headers, so a manifest
// lacks those of its scripts. This file derives them from the events, without changing any manifest.

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/storage/quorum"
)

// maxLegacyByteCount bounds the stored bytes that are decoded for one summary. Beyond it the run may have used any resource.
const maxLegacyByteCount = 16 << 20

// listLegacyStreams returns the sorted indexes of the streams with events of a script that an agent of release 0.1.0 admitted.
func (m *Manifest) listLegacyStreams() (indexes []int) {
	for _, process := range m.Processes {
		if m.Scripts[process.Script].Processor == "" {
			for _, span := range process.Spans {
				indexes = append(indexes, span.Stream)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// MayLackResources reports whether CompleteStatus may add resources that ResourceCount does not count.
func (s *Summary) MayLackResources() bool {
	return s.HasLegacyStreams || s.Version < minCompleteVersion || s.Version < minGapVersion && s.GapCount > 0
}

// addLegacyResources adds the resources of the legacy streams of manifest to its full summary.
func (c *Catalog) addLegacyResources(ctx context.Context, manifest *Manifest, summary *Summary) error {
	if !summary.HasLegacyStreams {
		return nil
	}
	uses, err := c.readLegacyResources(ctx, manifest)
	if err != nil {
		return err
	}
	uses = append(uses, summary.Resources...)
	slices.Sort(uses)
	summary.Resources = slices.Compact(uses)
	summary.ResourceCount, summary.HasLegacyStreams = len(summary.Resources), false
	return nil
}

func (c *Catalog) readLegacyResources(ctx context.Context, manifest *Manifest) (uses []resource.Use, _ error) {
	indexes, byteCount := manifest.listLegacyStreams(), uint64(0)
	for _, index := range indexes {
		byteCount += manifest.Streams[index].ByteCount
	}
	if byteCount > maxLegacyByteCount {
		return []resource.Use{resource.Any}, nil
	}
	errUnknown, isListed := errors.New("the resources are unknown"), map[resource.Use]bool{}
	var decoder segment.Decoder
	for _, index := range indexes {
		var chain segment.Chain
		stream := &manifest.Streams[index]
		err := c.client.ReadStream(ctx, stream.getRange(quorum.Position{}), func(stored quorum.Segment, _ quorum.Position) error {
			decoder.Reset()
			decoded, err := decoder.DecodeWholeEntry(&chain, stored.Metadata, stored.Data)
			if err != nil {
				return errUnknown
			}
			for _, events := range decoded.Events {
				for eventIndex := range events {
					if events[eventIndex].Kind == event.KindExit {
						continue
					}
					for use := range resource.ListUses(&events[eventIndex]) {
						if !isListed[use] {
							isListed[use], uses = true, append(uses, use)
						}
					}
				}
			}
			if len(uses) > resource.MaxCount {
				return errUnknown
			}
			return nil
		})
		if errors.Is(err, errUnknown) {
			return []resource.Use{resource.Any}, nil
		} else if err != nil {
			return nil, stream.WrapError(err)
		}
	}
	return uses, nil
}
