package visibility

import (
	"context"
	"crypto/sha256"
	"sync"

	"golang.org/x/sync/singleflight"

	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// maxCachedScriptCount keeps a provenanceCache below about 50 MB.
const maxCachedScriptCount = 1 << 16

// provenanceCache holds provenances by a hash that determines them.
type provenanceCache struct {
	reads singleflight.Group

	mutex       sync.Mutex
	entries     map[provenanceKey]*recording.Provenance
	scriptCount int
}

// provenanceKey keeps the kinds of hashes apart, since a reader can save a blob with the input of another hash.
type provenanceKey struct {
	kind object.Kind
	hash recording.Hash
}

// getOrRead caches no nil result: a manifest may be in the middle of its upload. A read outlasts ctx, so that the
// repetition of a request succeeds if a run is too large for one.
func (p *provenanceCache) getOrRead(
	ctx context.Context, key provenanceKey, read func(context.Context) (*recording.Provenance, error),
) (*recording.Provenance, error) {
	p.mutex.Lock()
	cached := p.entries[key]
	p.mutex.Unlock()
	if cached != nil {
		return cached, nil
	}
	results := p.reads.DoChan(key.kind.String()+key.hash.String(), func() (any, error) {
		provenance, err := read(context.WithoutCancel(ctx))
		if provenance != nil {
			p.addEntry(key, provenance)
		}
		return provenance, err
	})
	select {
	case result := <-results:
		provenance, _ := result.Val.(*recording.Provenance)
		return provenance, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *provenanceCache) addEntry(key provenanceKey, provenance *recording.Provenance) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries == nil || p.scriptCount > maxCachedScriptCount {
		p.entries, p.scriptCount = map[provenanceKey]*recording.Provenance{}, 0
	}
	p.entries[key] = provenance
	p.scriptCount += 1 + len(provenance.Origins)
}

func (c *Checker) getRecordingProvenance(ctx context.Context, id recording.Hash) (*recording.Provenance, error) {
	key := provenanceKey{object.KindBlob, id}
	return c.provenances.getOrRead(ctx, key, func(ctx context.Context) (*recording.Provenance, error) {
		return c.catalog.ReadRecordingProvenance(ctx, id)
	})
}

func (c *Checker) getRunProvenance(ctx context.Context, run *quorum.Run) (*recording.Provenance, error) {
	key := provenanceKey{object.KindStream, recording.HashRun(run)}
	return c.provenances.getOrRead(ctx, key, func(ctx context.Context) (*recording.Provenance, error) {
		return c.catalog.ScanRunProvenance(ctx, run)
	})
}

// getScanProvenance returns nil after any failure, since a reader needs no checkpoint of scans.
func (c *Checker) getScanProvenance(ctx context.Context, checkpoint object.Info) *recording.Provenance {
	key := provenanceKey{object.KindDerived, sha256.Sum256([]byte(checkpoint.String()))}
	provenance, _ := c.provenances.getOrRead(ctx, key, func(ctx context.Context) (*recording.Provenance, error) {
		return c.catalog.ReadScanProvenance(ctx, quorum.Object{Info: checkpoint}), nil
	})
	return provenance
}
