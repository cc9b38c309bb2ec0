package build

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/cpu"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
)

// labelTable maps hashes to labels, and numbers those that edges use from 1. It is safe for concurrent use.
type labelTable struct {
	shards [64]struct {
		mutex  sync.Mutex
		labels map[uint64]*numberedLabel
		_      cpu.CacheLinePad
	}
	usedCount atomic.Uint32
}

type numberedLabel struct {
	indexfile.Label
	number uint32
	// refuted is the result of infer.Config.ListRefuted, if isMatched.
	refuted   infer.Assumptions
	isMatched bool
	// footprint is set for a wide footprint or a row. The parts of any other are in label.Key, with these sizes.
	namespaceSize, keySize, fieldSize int32
	footprint                         *protocol.Operation
}

func (t *labelTable) getFootprint(hash uint64) *protocol.Operation {
	entry, mutex := t.lockLabel(hash, newEmptyLabel)
	defer mutex.Unlock()
	if entry.footprint != nil {
		return entry.footprint
	}
	text := []byte(entry.Key)
	keyStart := entry.namespaceSize + min(entry.namespaceSize, 1)
	fieldStart := keyStart + entry.keySize + min(entry.fieldSize, 1)
	return &protocol.Operation{Namespace: text[:entry.namespaceSize], Key: text[keyStart:][:entry.keySize], Field: text[fieldStart:][:entry.fieldSize]}
}

// addFootprint adds the label of a decoded operation, which is valid only during the call.
func (t *labelTable) addFootprint(hash uint64, channel *traffic.Channel, source *protocol.Operation) {
	entry, mutex := t.lockLabel(hash, newEmptyLabel)
	defer mutex.Unlock()
	if entry.Channel != "" {
		return
	}
	if source.IsWide() || source.KeyColumns != "" {
		entry.footprint = new(source.Clone())
		entry.footprint.Value, entry.footprint.Previous = protocol.Value{}, protocol.Value{}
	}
	if entry.footprint != nil && !source.IsWide() { // other constraints differ between the operations of a row
		terms := bytes.Split(source.Key, []byte(","))
		entry.footprint.Constraints = slices.DeleteFunc(entry.footprint.Constraints, func(constraint protocol.Constraint) bool {
			return !slices.ContainsFunc(terms, func(term []byte) bool { return string(term) == constraint.String() })
		})
	}
	entry.Label = indexfile.Label{Channel: channel.Name, Key: source.FormatTarget()}
	entry.namespaceSize, entry.keySize, entry.fieldSize = int32(len(source.Namespace)), int32(len(source.Key)), int32(len(source.Field))
}

// hashCache remembers most of the hashes that were added to it. It is safe for concurrent use.
type hashCache []atomic.Uint64

// newHashCache returns a cache whose size is a power of two that suits operationCount.
func newHashCache(operationCount uint64) hashCache {
	const minShift, maxShift = 8, 20
	return make(hashCache, 1<<min(max(bits.Len64(operationCount/8), minShift), maxShift))
}

func (c hashCache) getIndex(hash uint64) uint64 { return hash >> 8 & uint64(len(c)-1) }

// addHash reports whether hash is new to the cache. A hash has two slots, so that two
// frequent ones do not evict each other.
func (c hashCache) addHash(hash uint64) bool {
	index := c.getIndex(hash)
	first := c[index].Load()
	if first == hash || c[index^1].Load() == hash {
		return false
	}
	if first != 0 {
		index ^= 1
	}
	c[index].Store(hash)
	return true
}

// lockLabel returns the entry of hash, which it creates with newLabel, and the locked mutex that guards it.
func (t *labelTable) lockLabel(hash uint64, newLabel func() indexfile.Label) (*numberedLabel, *sync.Mutex) {
	shard := &t.shards[hash%uint64(len(t.shards))]
	shard.mutex.Lock()
	entry := shard.labels[hash]
	if entry == nil {
		if shard.labels == nil {
			shard.labels = map[uint64]*numberedLabel{}
		}
		entry = &numberedLabel{Label: newLabel()}
		shard.labels[hash] = entry
	}
	return entry, &shard.mutex
}

// addLabel calls newLabel only if hash is not yet in the table.
func (t *labelTable) addLabel(hash uint64, newLabel func() indexfile.Label) {
	_, mutex := t.lockLabel(hash, newLabel)
	mutex.Unlock()
}

// addChannel returns the hash of a label that has no key.
func (t *labelTable) addChannel(name string) uint64 {
	hash := xxhash.Sum64String(name)
	t.addLabel(hash, func() indexfile.Label { return indexfile.Label{Channel: name} })
	return hash
}

func newEmptyLabel() indexfile.Label { return indexfile.Label{} }

func (t *labelTable) getLabel(hash uint64) indexfile.Label {
	entry, mutex := t.lockLabel(hash, newEmptyLabel)
	defer mutex.Unlock()
	return entry.Label
}

// newRefutationFinder returns infer.Context.ListRefuted.
func (t *labelTable) newRefutationFinder(config *infer.Config) func(hash uint64) infer.Assumptions {
	if len(config.Triggers)+len(config.Caches) == 0 {
		return nil
	}
	return func(hash uint64) infer.Assumptions {
		entry, mutex := t.lockLabel(hash, newEmptyLabel)
		defer mutex.Unlock()
		if !entry.isMatched && entry.Channel != "" {
			entry.refuted, entry.isMatched = config.ListRefuted(entry.Channel, entry.Key), true
		}
		return entry.refuted
	}
}

func (t *labelTable) numberLabel(hash uint64) uint32 {
	entry, mutex := t.lockLabel(hash, newEmptyLabel)
	defer mutex.Unlock()
	if entry.number == 0 {
		entry.number = t.usedCount.Add(1)
	}
	return entry.number
}

// listUsedLabels returns the labels and their hashes by number. No other call may be running.
func (t *labelTable) listUsedLabels() (labels []indexfile.Label, hashes []uint64) {
	labels, hashes = make([]indexfile.Label, t.usedCount.Load()+1), make([]uint64, t.usedCount.Load()+1)
	for index := range t.shards {
		for hash, entry := range t.shards[index].labels {
			if entry.number != 0 {
				labels[entry.number], hashes[entry.number] = entry.Label, hash
			}
		}
	}
	return labels, hashes
}

// labelBatch holds the targets of recent operations. They are looked up in builder.knownLabels
// later, when their slots have been prefetched.
type labelBatch struct {
	targets []labelTarget
	text    []byte
}

// labelTarget has the ends of its three parts in labelBatch.text.
type labelTarget struct {
	hash                           uint64
	channel                        *traffic.Channel
	namespaceEnd, keyEnd, fieldEnd int
}

func (b *builder) addOperationLabel(w *worker, hash uint64, channel *traffic.Channel, source *protocol.Operation) {
	if source.IsWide() || source.KeyColumns != "" {
		if b.knownLabels.addHash(hash) {
			b.labels.addFootprint(hash, channel, source)
		}
		return
	}
	batch := &w.pendingLabels
	spill.Prefetch(&b.knownLabels[b.knownLabels.getIndex(hash)])
	namespaceEnd := len(batch.text) + len(source.Namespace)
	batch.text = append(append(append(batch.text, source.Namespace...), source.Key...), source.Field...)
	batch.targets = append(batch.targets, labelTarget{hash, channel, namespaceEnd, namespaceEnd + len(source.Key), len(batch.text)})
	if len(batch.targets) == prefetchCount || len(batch.text) > maxPendingLabelSize {
		b.flushLabels(w)
	}
}

const maxPendingLabelSize = 64 << 10

func (b *builder) flushLabels(w *worker) {
	batch, start := &w.pendingLabels, 0
	for index := range batch.targets {
		target := &batch.targets[index]
		if b.knownLabels.addHash(target.hash) {
			b.labels.addFootprint(target.hash, target.channel, &protocol.Operation{
				Namespace: batch.text[start:target.namespaceEnd], Key: batch.text[target.namespaceEnd:target.keyEnd], Field: batch.text[target.keyEnd:target.fieldEnd],
			})
		}
		start = target.fieldEnd
	}
	batch.targets, batch.text = batch.targets[:0], batch.text[:0]
}
