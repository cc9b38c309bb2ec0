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
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

// labelTable maps hashes to labels. It is safe for concurrent use.
type labelTable struct {
	shards [64]struct {
		mutex  sync.RWMutex `snapshot:"-"`
		labels map[uint64]*labelEntry
		_      cpu.CacheLinePad
	}
	// keptCount is the number of keys that dropUnusedLabels has left.
	keptCount int
}

// labelEntry is a channel or a key. It does not change once it is in the table.
type labelEntry struct {
	channel, key string
	// footprint is set for a wide footprint or a row. The parts of any other are in key, with these sizes.
	namespaceSize, keySize, fieldSize int32
	footprint                         *protocol.Operation
}

// labelName is infer.Edge.Label and infer.Edge.ChannelID. The table has a wide footprint, a row and a channel under
// that hash, and any other key under getSharedHash, so that all servers that have the key share one entry.
type labelName struct{ hash, channelID uint64 }

// getSharedHash has a salt, since a key and a channel of one text would otherwise have the same hash.
func (n labelName) getSharedHash() uint64 { return n.hash - n.channelID + 1 }

// missingLabel is never changed.
var missingLabel labelEntry

func (t *labelTable) lookUpHash(hash uint64) *labelEntry {
	shard := &t.shards[hash%uint64(len(t.shards))]
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	return shard.labels[hash]
}

func (t *labelTable) findEntry(name labelName) *labelEntry {
	if entry := t.lookUpHash(name.hash); entry != nil {
		return entry
	}
	return cmp.Or(t.lookUpHash(name.getSharedHash()), &missingLabel)
}

// addEntry calls newEntry only if hash is not yet in the table.
func (t *labelTable) addEntry(hash uint64, newEntry func() *labelEntry) {
	shard := &t.shards[hash%uint64(len(t.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.labels == nil {
		shard.labels = map[uint64]*labelEntry{}
	}
	if shard.labels[hash] == nil {
		shard.labels[hash] = newEntry()
	}
}

// getFootprint implements infer.Context.GetFootprint.
func (t *labelTable) getFootprint(label, channelID uint64) *protocol.Operation {
	entry := t.findEntry(labelName{label, channelID})
	if entry.footprint != nil {
		return entry.footprint
	}
	text := []byte(entry.key)
	keyStart := entry.namespaceSize + min(entry.namespaceSize, 1)
	fieldStart := keyStart + entry.keySize + min(entry.fieldSize, 1)
	return &protocol.Operation{Namespace: text[:entry.namespaceSize], Key: text[keyStart:][:entry.keySize], Field: text[fieldStart:][:entry.fieldSize]}
}

// addFootprint adds the key of a decoded operation, which is valid only during the call.
func (t *labelTable) addFootprint(hash uint64, source *protocol.Operation) {
	t.addEntry(hash, func() *labelEntry {
		entry := &labelEntry{
			key: source.FormatTarget(), namespaceSize: int32(len(source.Namespace)), keySize: int32(len(source.Key)),
			fieldSize: int32(len(source.Field)),
		}
		if source.IsWide() || source.KeyColumns != "" {
			entry.footprint = new(source.Clone())
			entry.footprint.Value, entry.footprint.Previous = protocol.Value{}, protocol.Value{}
		}
		if entry.footprint != nil && !source.IsWide() { // other constraints differ between the operations of a row
			terms := bytes.Split(source.Key, []byte(","))
			entry.footprint.Constraints = slices.DeleteFunc(entry.footprint.Constraints,
				func(constraint protocol.Constraint) bool {
					return !slices.ContainsFunc(terms, func(term []byte) bool { return string(term) == constraint.String() })
				})
		}
		return entry
	})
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

// addChannel returns the hash of a label that has no key.
func (t *labelTable) addChannel(name string) uint64 {
	hash := xxhash.Sum64String(name)
	t.addEntry(hash, func() *labelEntry { return &labelEntry{channel: name} })
	return hash
}

// addChannelID adds the entry that labelName.channelID names.
func (t *labelTable) addChannelID(channel *traffic.Channel) {
	t.addEntry(channel.ID, func() *labelEntry { return &labelEntry{channel: channel.Name} })
}

func (t *labelTable) getLabel(name labelName) indexfile.Label {
	entry := t.findEntry(name)
	if entry.channel != "" {
		return indexfile.Label{Channel: entry.channel}
	}
	return indexfile.Label{Channel: t.findEntry(labelName{hash: name.channelID}).channel, Key: entry.key}
}

// newRefutationFinder returns infer.Context.ListRefuted.
func (t *labelTable) newRefutationFinder(config *infer.Config) func(label, channelID uint64) infer.Assumptions {
	if len(config.Triggers)+len(config.Caches) == 0 {
		return nil
	}
	var results sync.Map // infer.Assumptions by label
	return func(label, channelID uint64) infer.Assumptions {
		result, isKnown := results.Load(label)
		if !isKnown {
			name := t.getLabel(labelName{label, channelID})
			result, _ = results.LoadOrStore(label, config.ListRefuted(name.Channel, name.Key))
		}
		refuted, _ := result.(infer.Assumptions)
		return refuted
	}
}

// labelNumbers numbers labels from 1. It is safe for concurrent use.
type labelNumbers struct {
	shards [64]struct {
		mutex   sync.Mutex
		numbers map[uint64]uint32
		names   []labelName
		_       cpu.CacheLinePad
	}
	count atomic.Uint32
}

func (n *labelNumbers) numberLabel(name labelName) uint32 {
	shard := &n.shards[name.hash%uint64(len(n.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	number := shard.numbers[name.hash]
	if number == 0 {
		if shard.numbers == nil {
			shard.numbers = map[uint64]uint32{}
		}
		number = n.count.Add(1)
		shard.numbers[name.hash], shard.names = number, append(shard.names, name)
	}
	return number
}

// edgeLabels are the labels of the edges of a period.
type edgeLabels struct {
	// sorted is by text. indexes has the index there of each result of numberLabel, and hashes its infer.Edge.Label.
	// Unlike the numbers, those indexes are the same in every build.
	sorted  []indexfile.Label
	indexes []uint32
	hashes  []uint64
	// localKeys are those of file systems and kernels.
	localKeys []string
}

// sortEdgeLabels looks up the shards in parallel, and sorts the channels in parallel.
func (b *builder) sortEdgeLabels() (result edgeLabels) {
	count, isLocal := b.labelNumbers.count.Load(), map[string]bool{}
	byNumber := make([]indexfile.Label, count+1)
	result.indexes, result.hashes = make([]uint32, count+1), make([]uint64, count+1)
	parallel.RunForEach(len(b.labelNumbers.shards), func(index int) {
		shard := &b.labelNumbers.shards[index]
		for _, name := range shard.names {
			number := shard.numbers[name.hash]
			byNumber[number], result.hashes[number] = b.labels.getLabel(name), name.hash
		}
		shard.numbers, shard.names = nil, nil
	})
	byChannel := map[string][]uint32{}
	for number := uint32(1); number <= count; number++ {
		byChannel[byNumber[number].Channel] = append(byChannel[byNumber[number].Channel], number)
	}
	channels := slices.Sorted(maps.Keys(byChannel))
	parallel.RunForEach(len(channels), func(index int) {
		slices.SortFunc(byChannel[channels[index]], func(first, second uint32) int {
			if order := strings.Compare(byNumber[first].Key, byNumber[second].Key); order != 0 {
				return order
			}
			return cmp.Compare(result.hashes[first], result.hashes[second])
		})
	})
	for _, current := range b.addresses.addresses {
		isLocal[current.channel.Name] = isLocal[current.channel.Name] || current.channel.IsFile
	}
	result.sorted = make([]indexfile.Label, 0, count)
	for _, channel := range channels {
		hasLocalKeys := isLocal[channel]
		for _, number := range byChannel[channel] {
			result.sorted, result.indexes[number] = append(result.sorted, byNumber[number]), uint32(len(result.sorted))
			if hasLocalKeys && byNumber[number].Key != "" {
				result.localKeys = append(result.localKeys, byNumber[number].Key)
			}
		}
	}
	return result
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
	var used labelNumbers
	parallel.RunForEach(len(h.shards), func(index int) {
		operations, lastLabel := h.shards[index].keys.operations, uint64(0)
		for position := range operations {
			channelID := b.addresses.addresses[operations[position].Address].channel.ID
			if label := operations[position].GetLabel(channelID); label != lastLabel {
				if lastLabel = label; b.labels.lookUpHash(label) == nil {
					label = labelName{label, channelID}.getSharedHash()
				}
				used.numberLabel(labelName{hash: label})
			}
		}
	})
	parallel.RunForEach(len(b.labels.shards), func(index int) {
		maps.DeleteFunc(b.labels.shards[index].labels, func(hash uint64, entry *labelEntry) bool {
			return entry.key != "" && used.shards[index].numbers[hash] == 0
		})
	})
	b.labels.keptCount = int(used.count.Load())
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
	namespaceEnd, keyEnd, fieldEnd int
}

func (b *builder) addOperationLabel(
	w *worker, operation *infer.Operation, channelID uint64, source *protocol.Operation,
) {
	if source.IsWide() || source.KeyColumns != "" {
		if hash := operation.GetLabel(channelID); b.knownLabels.addHash(hash) {
			b.labels.addFootprint(hash, source)
		}
		return
	}
	batch, hash := &w.pendingLabels, labelName{operation.GetLabel(channelID), channelID}.getSharedHash()
	spill.Prefetch(&b.knownLabels[b.knownLabels.getIndex(hash)])
	namespaceEnd := len(batch.text) + len(source.Namespace)
	batch.text = append(append(append(batch.text, source.Namespace...), source.Key...), source.Field...)
	batch.targets = append(batch.targets, labelTarget{hash, namespaceEnd, namespaceEnd + len(source.Key), len(batch.text)})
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
			b.labels.addFootprint(target.hash, &protocol.Operation{
				Namespace: batch.text[start:target.namespaceEnd], Key: batch.text[target.namespaceEnd:target.keyEnd], Field: batch.text[target.keyEnd:target.fieldEnd],
			})
		}
		start = target.fieldEnd
	}
	batch.targets, batch.text = batch.targets[:0], batch.text[:0]
}
