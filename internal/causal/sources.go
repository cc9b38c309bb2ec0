package causal

// source is a completed node that edges still start from. It owns one reference to its slot.
type source struct {
	slot, remainingCount uint32
}

const sourcePageSize = 512

type sourcePage struct {
	sources   [sourcePageSize]source
	liveCount int
}

// sourceTable holds the sources of one process. It is a paged array rather than a map,
// because the sweep spends most of its time on cache misses in this table.
type sourceTable struct {
	pages [2][]*sourcePage // of entries and of effects
}

func splitNodeKey(key nodeKey) (kind, page, offset uint32) {
	return uint32(key & 1), uint32(key>>1) / sourcePageSize, uint32(key>>1) % sourcePageSize
}

// findSource returns nil if the node is not complete, or all its edges are used.
func (t *sourceTable) findSource(key nodeKey) *source {
	kind, page, offset := splitNodeKey(key)
	if pages := t.pages[kind]; int(page) < len(pages) && pages[page] != nil && pages[page].sources[offset].remainingCount > 0 {
		return &pages[page].sources[offset]
	}
	return nil
}

// loadCount reads a source without branching on it.
func (t *sourceTable) loadCount(key nodeKey) uint32 {
	kind, page, offset := splitNodeKey(key)
	if pages := t.pages[kind]; int(page) < len(pages) && pages[page] != nil {
		return pages[page].sources[offset].remainingCount
	}
	return 0
}

func (t *sourceTable) addSource(key nodeKey, added source) {
	kind, page, offset := splitNodeKey(key)
	if missingCount := int(page) + 1 - len(t.pages[kind]); missingCount > 0 {
		if last := len(t.pages[kind]) - 1; last >= 0 && t.pages[kind][last].liveCount == 0 {
			t.pages[kind][last] = nil
		}
		t.pages[kind] = append(t.pages[kind], make([]*sourcePage, missingCount)...)
	}
	if t.pages[kind][page] == nil {
		t.pages[kind][page] = &sourcePage{}
	}
	t.pages[kind][page].sources[offset] = added
	t.pages[kind][page].liveCount++
}

// useEdge counts one edge of a source. After the last, the caller owns its reference.
func (t *sourceTable) useEdge(key nodeKey, used *source) (wasLast bool) {
	if used.remainingCount--; used.remainingCount > 0 {
		return false
	}
	kind, page, _ := splitNodeKey(key)
	pages := t.pages[kind]
	if pages[page].liveCount--; pages[page].liveCount == 0 && int(page) < len(pages)-1 {
		pages[page] = nil
	}
	return true
}
