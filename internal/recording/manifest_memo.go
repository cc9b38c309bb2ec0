package recording

// Each pass of a store's maintenance asks the same questions of all recordings of a run that goes on. With a trailing worker
// an hour has 60, each of several MB, so the answers for large manifests are remembered.

import (
	"context"
	"sync"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// maxMemoStreamCount bounds a manifestMemo, at about 200 bytes for each.
const maxMemoStreamCount = 1 << 18

// manifestFacts follow from the content of manifests alone.
type manifestFacts struct {
	streams []Stream
	// oversizedBase, unless it is zero, is a manifest from which the delta of this one is too large to be saved.
	oversizedBase Hash
}

type manifestMemo struct {
	mutex       sync.Mutex
	facts       map[Hash]manifestFacts
	streamCount int
}

func (m *manifestMemo) getFacts(id Hash) (manifestFacts, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	facts, isKnown := m.facts[id]
	return facts, isKnown
}

// addFacts ignores a small manifest.
func (m *manifestMemo) addFacts(manifest *sealedManifest, oversizedBase Hash) {
	if len(manifest.Processes) < minTableProcessCount {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.facts == nil || m.streamCount > maxMemoStreamCount {
		m.facts, m.streamCount = map[Hash]manifestFacts{}, 0
	}
	m.facts[Hash(manifest.id)], m.streamCount = manifestFacts{manifest.Streams, oversizedBase}, m.streamCount+1+len(manifest.Streams)
}

// listSealedStreams returns the Streams of a recording of run, or the error of fetchManifest.
func (c *Catalog) listSealedStreams(ctx context.Context, run *quorum.Run, id Hash) ([]Stream, error) {
	if facts, isKnown := c.manifestMemo.getFacts(id); isKnown && hasManifest(run, id) {
		return facts.streams, nil
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(id))
	if err != nil {
		return nil, err
	}
	c.manifestMemo.addFacts(manifest, Hash{})
	return manifest.Streams, nil
}
