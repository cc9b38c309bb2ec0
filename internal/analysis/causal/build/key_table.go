package build

import (
	"maps"
	"slices"

	"reprise/internal/analysis/infer"
)

// keyTable groups operations by key. It has no pointer for each key, so the collector does not scan it, and a snapshot
// copies it whole.
type keyTable struct {
	// keys divide operations into consecutive ranges. Their order is arbitrary.
	keys       []keyHistory
	operations []infer.Operation
	// indexes has the index in keys of each hash. It is set by addOperations.
	indexes map[uint64]int32 `snapshot:"-"`
}

type keyHistory struct {
	// hash is the result of keySalts.hashKey.
	hash         uint64
	first, count int32
	past         infer.KeyPast
	// lastPeriod is the number of the last period that has loaded the key.
	lastPeriod int32
	// isActive means that the next period loads the key.
	isActive bool
}

// keySalts is indexed by address. It gives each independent component keys of its own; see infer.Address.IsIndependent.
// The other addresses have the salt 0, and so share the history of a key.
type keySalts []uint64

func (s keySalts) hashKey(operation *infer.Operation) uint64 {
	if int(operation.Address) < len(s) {
		return operation.Key + s[operation.Address]
	}
	return operation.Key
}

func (t *keyTable) getOperations(key *keyHistory) []infer.Operation {
	return t.operations[key.first:][:key.count:key.count]
}

// findKey returns nil if the table lacks the hash.
func (t *keyTable) findKey(hash uint64) *keyHistory {
	if index, isKnown := t.indexes[hash]; isKnown {
		return &t.keys[index]
	}
	return nil
}

// findOperations returns those of the key with that hash, or nil.
func (t *keyTable) findOperations(hash uint64) []infer.Operation {
	if key := t.findKey(hash); key != nil {
		return t.getOperations(key)
	}
	return nil
}

// allActive iterates over the keys that the next period loads.
func (t *keyTable) allActive(yield func(*keyHistory) bool) {
	for index := range t.keys {
		if t.keys[index].isActive && !yield(&t.keys[index]) {
			return
		}
	}
}

// addOperations is a counting sort, which makes the keys of batches active.
func (t *keyTable) addOperations(batches [][]infer.Operation, salts keySalts) {
	addedCount := 0
	for _, batch := range batches {
		addedCount += len(batch)
	}
	if t.indexes == nil && len(t.keys)+addedCount > 0 {
		t.indexes = make(map[uint64]int32, len(t.keys))
		for index := range t.keys {
			t.indexes[t.keys[index].hash] = int32(index)
		}
	}
	if addedCount == 0 {
		return
	}
	keyIndexes, offsets := make([]int32, 0, addedCount), make([]int32, len(t.keys))
	for _, batch := range batches {
		for position := range batch {
			hash := salts.hashKey(&batch[position])
			index, isKnown := t.indexes[hash]
			if !isKnown {
				index = int32(len(t.keys))
				t.indexes[hash], t.keys, offsets = index, append(t.keys, keyHistory{hash: hash}), append(offsets, 0)
			}
			keyIndexes = append(keyIndexes, index)
			offsets[index]++
		}
	}
	// The keys move up in place, the last one first.
	end := len(t.operations) + addedCount
	if end > cap(t.operations) {
		t.operations = append(make([]infer.Operation, 0, end+end/8), t.operations...)
	}
	merged := t.operations[:end]
	for index := range slices.Backward(t.keys) {
		key, count := &t.keys[index], offsets[index]
		end -= int(key.count + count)
		offsets[index] = int32(end + copy(merged[end:], t.getOperations(key)))
		key.first, key.count, key.isActive = int32(end), key.count+count, key.isActive || count > 0
	}
	for _, batch := range batches {
		for position := range batch {
			merged[offsets[keyIndexes[position]]] = batch[position]
			offsets[keyIndexes[position]]++
		}
		keyIndexes = keyIndexes[len(batch):]
	}
	t.operations = merged
}

// removeUnused follows changes that have lowered keyHistory.count. It removes the keys that have no operation left.
func (t *keyTable) removeUnused() {
	t.keys, t.indexes = slices.DeleteFunc(t.keys, func(key keyHistory) bool { return key.count == 0 }), nil
	kept := t.operations[:0]
	for index := range t.keys {
		key, first := &t.keys[index], int32(len(kept))
		kept, key.first = append(kept, t.getOperations(key)...), first
	}
	t.operations = dropPrefix(kept, 0)
}

// evictKeys empties the selected inactive keys of the earliest periods, until maxCount operations of such keys are
// left.
// Such a key starts a new history.
func (t *keyTable) evictKeys(maxCount int, isSelected func(*keyHistory) bool) {
	if len(t.operations) <= maxCount {
		return
	}
	counts := map[int32]int{}
	for index := range t.keys {
		if key := &t.keys[index]; !key.isActive && key.count > 0 && isSelected(key) {
			counts[key.lastPeriod] += int(key.count)
		}
	}
	lastEvicted, keptCount := int32(-1), 0
	for _, lastPeriod := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
		if keptCount += counts[lastPeriod]; keptCount > maxCount {
			lastEvicted = max(lastEvicted, lastPeriod)
		}
	}
	for index := range t.keys {
		if key := &t.keys[index]; !key.isActive && key.count > 0 && key.lastPeriod <= lastEvicted && isSelected(key) {
			key.count = 0
		}
	}
}

// changeSalts groups the operations again. A key gets the past of each key that had one of its operations.
func (t *keyTable) changeSalts(salts keySalts, clocks hostClocks) {
	previous := *t
	*t = keyTable{}
	t.addOperations([][]infer.Operation{previous.operations}, salts)
	for index := range t.keys {
		t.keys[index].isActive = false
	}
	for index := range previous.keys {
		source := &previous.keys[index]
		operations := previous.getOperations(source)
		for position := range operations {
			key := t.findKey(salts.hashKey(&operations[position]))
			key.past.AddPast(&source.past, clocks.getClock)
			key.lastPeriod, key.isActive = max(key.lastPeriod, source.lastPeriod), key.isActive || source.isActive
		}
	}
}
