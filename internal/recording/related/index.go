package related

// Both indexes order lifetimes by length class and then by end. The class is the order of magnitude of
// the length, which bounds the ends of the lifetimes that overlap an interval.

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/lsm"
)

// MaxSeconds is the latest Unix time in a key. A host with a wrong clock may record a later one.
const MaxSeconds = 1 << 40

// Index finds entries by time.
type Index interface {
	// ScanInterval visits each entry with a lifetime that overlaps interval. It may visit others, and one entry for each of its lifetimes.
	ScanInterval(interval recording.Interval, visit func(Entry)) error
}

// GetSeconds returns the Unix time of moment, clamped to [0, MaxSeconds].
func GetSeconds(moment time.Time) uint64 { return uint64(min(max(moment.Unix(), 0), MaxSeconds)) }

// EncodeSeconds returns 8 bytes that sort as seconds does.
func EncodeSeconds(seconds uint64) string { return string(binary.BigEndian.AppendUint64(nil, seconds)) }

// SecondsSize is the size of a result of EncodeSeconds.
const SecondsSize = 8

// DecodeSeconds takes a text that begins with a result of EncodeSeconds.
func DecodeSeconds(encoded string) uint64 {
	return binary.BigEndian.Uint64([]byte(encoded[:SecondsSize]))
}

func getLengthClass(lifetime recording.Interval) byte {
	start, end := GetSeconds(lifetime.Start), GetSeconds(lifetime.End)
	return byte(bits.Len64(end-min(start, end)) / 3)
}

// getMaxSeconds returns a bound of the length of the lifetimes in class.
func getMaxSeconds(class byte) uint64 { return 1 << (3*class + 2) }

// getEndRange returns the half-open range of the ends of the lifetimes in class that may overlap interval.
func getEndRange(class byte, interval recording.Interval) (first, limit uint64) {
	return GetSeconds(interval.Start), GetSeconds(interval.End) + getMaxSeconds(class) + 1
}

type memoryRow struct {
	end   uint64
	entry Entry
}

// MemoryIndex is an Index of a fixed list of entries.
type MemoryIndex struct{ rowsByClass map[byte][]memoryRow }

// NewMemoryIndex returns the index of entries.
func NewMemoryIndex(entries []Entry) MemoryIndex {
	rowsByClass := map[byte][]memoryRow{}
	for _, entry := range entries {
		entry = entry.WithKeys()
		for _, lifetime := range entry.ListLifetimes() {
			class := getLengthClass(lifetime)
			rowsByClass[class] = append(rowsByClass[class], memoryRow{GetSeconds(lifetime.End), entry})
		}
	}
	for _, rows := range rowsByClass {
		slices.SortFunc(rows, func(a, b memoryRow) int { return cmp.Compare(a.end, b.end) })
	}
	return MemoryIndex{rowsByClass}
}

// ScanInterval implements Index. It never fails.
func (m MemoryIndex) ScanInterval(interval recording.Interval, visit func(Entry)) error {
	for class, rows := range m.rowsByClass {
		first, limit := getEndRange(class, interval)
		index := sort.Search(len(rows), func(index int) bool { return rows[index].end >= first })
		for ; index < len(rows) && rows[index].end < limit; index++ {
			visit(rows[index].entry)
		}
	}
	return nil
}

// Tree is an lsm.Tree or a snapshot of one.
type Tree interface {
	Scan(start, end string, visit func(key, value string) bool) error
}

// TreeIndex is an Index of the entries that Tree has under the keys of ListTreeKeys, with Entry.Encode as their value.
type TreeIndex struct {
	Tree   Tree
	Prefix string
}

// ListTreeKeys returns the keys of the entry in the TreeIndex with prefix.
func (e Entry) ListTreeKeys(prefix string) (keys []string) {
	for _, lifetime := range e.ListLifetimes() {
		keys = append(keys, prefix+string([]byte{getLengthClass(lifetime)})+EncodeSeconds(GetSeconds(lifetime.End))+e.Name)
	}
	return keys
}

// ScanInterval implements Index.
func (t TreeIndex) ScanInterval(interval recording.Interval, visit func(Entry)) error {
	classes, err := t.listClasses()
	for index := 0; index < len(classes) && err == nil; index++ {
		first, limit := getEndRange(classes[index], interval)
		err = t.scanEnds(classes[index], first, limit, visit)
	}
	return err
}

// listClasses returns the length classes that have an entry.
func (t TreeIndex) listClasses() (classes []byte, err error) {
	for class, hasClass := byte(0), true; hasClass && err == nil; class++ {
		hasClass = false
		err = t.Tree.Scan(t.Prefix+string([]byte{class}), lsm.GetPrefixEnd(t.Prefix), func(key, _ string) bool {
			class, hasClass = key[len(t.Prefix)], true
			classes = append(classes, class)
			return false
		})
	}
	return classes, err
}

// scanEnds visits the entries with a lifetime of class that ends in the seconds [first, limit).
func (t TreeIndex) scanEnds(class byte, first, limit uint64, visit func(Entry)) error {
	classPrefix := t.Prefix + string([]byte{class})
	return t.Tree.Scan(classPrefix+EncodeSeconds(first), classPrefix+EncodeSeconds(limit), func(_, value string) bool {
		visit(decodeEntry(value))
		return true
	})
}
