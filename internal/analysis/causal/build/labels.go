package build

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"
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

// labelTable maps hashes to labels. It is safe for concurrent use.
type labelTable struct {
	shards [64]struct {
		mutex  sync.Mutex `snapshot:"-"`
		labels map[uint64]*labelEntry
		_      cpu.CacheLinePad
	}
	// keptCount is the number of keys that dropUnusedLabels has left.
	keptCount int
}

type labelEntry struct {
	indexfile.Label
	// isLocal marks a key of a file system or a kernel.
	isLocal bool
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
	entry.Label, entry.isLocal = indexfile.Label{Channel: channel.Name, Key: source.FormatTarget()}, channel.IsFile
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
func (t *labelTable) lockLabel(hash uint64, newLabel func() indexfile.Label) (*labelEntry, *sync.Mutex) {
	shard := &t.shards[hash%uint64(len(t.shards))]
	shard.mutex.Lock()
	entry := shard.labels[hash]
	if entry == nil {
		if shard.labels == nil {
			shard.labels = map[uint64]*labelEntry{}
		}
		entry = &labelEntry{Label: newLabel()}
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

// labelNumbers numbers hashes from 1. It is safe for concurrent use.
type labelNumbers struct {
	shards [64]struct {
		mutex   sync.Mutex
		numbers map[uint64]uint32
		_       cpu.CacheLinePad
	}
	count atomic.Uint32
}

func (n *labelNumbers) numberLabel(hash uint64) uint32 {
	shard := &n.shards[hash%uint64(len(n.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	number := shard.numbers[hash]
	if number == 0 {
		if shard.numbers == nil {
			shard.numbers = map[uint64]uint32{}
		}
		number = n.count.Add(1)
		shard.numbers[hash] = number
	}
	return number
}

// sortEdgeLabels returns the entries of the labels of the edges by text, and the index there of each number.
// Unlike the numbers, those indexes are the same in every build.
func (b *builder) sortEdgeLabels() (entries []*labelEntry, indexes []uint32, hashes []uint64) {
	count := b.edgeLabels.count.Load()
	byNumber, numbers := make([]*labelEntry, count+1), make([]uint32, 0, count)
	indexes, hashes = make([]uint32, count+1), make([]uint64, count+1)
	for shard := range b.edgeLabels.shards {
		for hash, number := range b.edgeLabels.shards[shard].numbers {
			entry, mutex := b.labels.lockLabel(hash, newEmptyLabel)
			mutex.Unlock()
			byNumber[number], hashes[number], numbers = entry, hash, append(numbers, number)
		}
	}
	slices.SortFunc(numbers, func(first, second uint32) int {
		a, b := byNumber[first], byNumber[second]
		return cmp.Or(strings.Compare(a.Channel, b.Channel), strings.Compare(a.Key, b.Key), cmp.Compare(hashes[first], hashes[second]))
	})
	for index, number := range numbers {
		entries, indexes[number] = append(entries, byNumber[number]), uint32(index)
	}
	return entries, indexes, hashes
}

// dropUnusedLabels removes the keys that no operation of h has, once those are the majority of many.
func (b *builder) dropUnusedLabels(h *history) {
	const minLabelCount = 64 << 10
	labelCount := 0
	for index := range b.labels.shards {
		labelCount += len(b.labels.shards[index].labels)
	}
	if labelCount < max(2*b.labels.keptCount, minLabelCount) {
		return
	}
	isUsed := map[uint64]bool{}
	for index := range h.shards {
		for _, key := range h.shards[index].keys.byKey {
			for position := range key.operations {
				operation := &key.operations[position]
				isUsed[operation.GetLabel(b.addresses.addresses[operation.Address].channel.ID)] = true
			}
		}
	}
	for index := range b.labels.shards {
		maps.DeleteFunc(b.labels.shards[index].labels, func(hash uint64, entry *labelEntry) bool {
			return entry.Key != "" && !isUsed[hash]
		})
	}
	b.labels.keptCount = len(isUsed)
	clear(b.knownLabels)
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
