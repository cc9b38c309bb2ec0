package agent

import (
	"slices"
	"sync"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	// minChainedLength spares the streams of short scripts the memory of a chain, which would have nothing to learn from.
	minChainedLength = 8
	// maxChainCount bounds that memory at about 13 MB. More chains would also evict each other from the processor's cache.
	maxChainCount = 32
	// Chaining costs a few microseconds per access. It may take 1/chainTimeDivisor of one core, and maxChainBurst at once.
	chainTimeDivisor = 16
	maxChainBurst    = 50 * time.Millisecond
)

// chainBudget decides which segments are chained. The others are saved as they are, in about twice the bytes.
type chainBudget struct {
	mutex      sync.Mutex
	chainCount int
	// repaidTime is when the time that has been spent on chaining is within its share again.
	repaidTime time.Time
}

// tryAcquire reports whether a segment may be chained now. If so, a stream that has no chain yet has acquired one.
func (b *chainBudget) tryAcquire(now time.Time, hasChain bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.repaidTime.Sub(now) > maxChainBurst*chainTimeDivisor || !hasChain && b.chainCount == maxChainCount {
		return false
	}
	if !hasChain {
		b.chainCount++
	}
	return true
}

func (b *chainBudget) chargeTime(startTime time.Time, duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.repaidTime.Before(startTime) {
		b.repaidTime = startTime
	}
	b.repaidTime = b.repaidTime.Add(min(duration, maxChainBurst/4) * chainTimeDivisor) // a longer duration was a pause
}

// addTemplate takes a batch that is encoded, before noteBlobs.
func (s *stream) addTemplate(batch *upload) {
	isNew := func(b *blob) bool { _, isKnown := s.sources[b.hash]; return !isKnown }
	hasImports := len(batch.blobs) >= minImportCount ||
		len(s.sources)+len(batch.blobs) >= minImportCount && slices.ContainsFunc(batch.blobs, isNew)
	if !hasImports || !s.mayUseTemplates.Load() {
		return
	}
	if batch.template = s.templates.selectTemplate(batch, time.Now()); batch.template != nil {
		batch.blobs = append(slices.Clip(batch.blobs), batch.template.blob)
	}
}

// encodeEntry returns the entry of the writer's next segment, whose template may be nil. Only entries are chained or
// have a template, so a segment that is spooled, or sent again in another stream, depends on nothing.
func (s *stream) encodeEntry(encoded []byte, shared *template) (entry quorum.Segment) {
	if shared != nil && s.isLinked[shared.blob.hash] {
		if entry.Metadata, entry.Data = shared.encoder.Encode(encoded, object.MaxMetadataSize); entry.Metadata != nil {
			return entry
		}
	}
	if len(encoded) > segment.MaxChainableSize {
		s.largeLength = s.length
	}
	// The remainders between the full segments of a busy stream would cost as much time as those, and save little.
	isBusy := s.length-s.largeLength < 2
	if now := time.Now(); s.length >= minChainedLength && !isBusy && s.chains.tryAcquire(now, s.chain != nil) {
		if s.chain == nil {
			s.chain = new(segment.ChainEncoder)
		}
		entry.Metadata, entry.Data = s.chain.Encode(encoded)
		s.chains.chargeTime(now, time.Since(now))
	}
	if entry.Metadata == nil {
		entry.Metadata, entry.Data = segment.Split(encoded, object.MaxMetadataSize)
	} else {
		s.metrics.chainedSegments.Inc()
	}
	return entry
}

// releaseChain makes the next chained segment start a new chain.
func (s *stream) releaseChain() {
	if s.chain != nil {
		s.chains.mutex.Lock()
		defer s.chains.mutex.Unlock()
		s.chain, s.chains.chainCount = nil, s.chains.chainCount-1
	}
}
