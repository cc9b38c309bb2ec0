package activity

// The keys of an Index are
//
//	s START_ID                                         the Summary without the uses that have FlagImplied
//	i START_ID                                         those, which are most of its size and which a scan does not need
//	u TERM 0 LENGTH_CLASS ^START START_ID USE_INDEX    a Use that the term lists
//
// The rows of a term are ordered by the magnitude of their length and then by their start, latest first. The magnitude
// bounds how long before an interval a row that overlaps it can have started.

import (
	"encoding/binary"
	"slices"
	"time"

	"reprise/internal/storage/lsm"
)

const (
	summaryPrefix = "s"
	impliedPrefix = "i"
	rowPrefix     = "u"
	startIDSize   = timeSize + scriptIDSize
	// rowSuffixSize counts what follows the term in the key of a row.
	rowSuffixSize = 2 + timeSize + startIDSize + 2
	shortLength   = 16 * time.Second
)

// maxLengths has the longest interval of each length class but the last.
var maxLengths = [...]time.Duration{shortLength, 20 * time.Minute, 24 * time.Hour}

func getLengthClass(interval Interval) (class byte) {
	for int(class) < len(maxLengths) && interval.GetLength() > maxLengths[class] {
		class++
	}
	return class
}

// getEarliestStart returns the time before which no row of class can have started if it ends at or after since.
func getEarliestStart(class byte, since Time) Time {
	if int(class) >= len(maxLengths) {
		return 0
	}
	return since.Add(-maxLengths[class])
}

func getListPrefix(term Term, class byte) string {
	return rowPrefix + string(term) + string([]byte{0, class})
}

// Index holds summaries in a tree. Its owner may add keys with other first bytes, and commits the tree.
// Queries may run concurrently with one writer.
type Index struct{ Tree *lsm.Tree }

// NewMemoryIndex returns an empty index without a disk.
func NewMemoryIndex() Index { return Index{lsm.New(lsm.Options{})} }

// GetOpenLifetime returns Lifetime, which ends at MaxTime if the start may still be running.
func (s *Start) GetOpenLifetime() Interval {
	if s.Outcome == OutcomeOpen {
		return Interval{s.Lifetime.Start, MaxTime}
	}
	return s.Lifetime
}

// listEntries returns all keys and values of summary, which may be nil.
func listEntries(summary *Summary) map[string]string {
	if summary == nil {
		return nil
	}
	entries := make(map[string]string, 2*len(summary.Uses)+3)
	named, implied := *summary, Summary{Start: Start{ID: summary.ID}}
	named.Uses = slices.DeleteFunc(slices.Clone(summary.Uses), func(use Use) bool { return use.HasFlag(FlagImplied) })
	implied.Uses = slices.DeleteFunc(slices.Clone(summary.Uses), func(use Use) bool { return !use.HasFlag(FlagImplied) })
	entries[summaryPrefix+string(summary.ID)], entries[impliedPrefix+string(summary.ID)] = named.Encode(), implied.Encode()
	var encoding codec
	addRows := func(use *Use, useIndex int, terms ...Term) {
		suffix := encodeTime(MaxTime-use.Start) + string(summary.ID) +
			string(binary.BigEndian.AppendUint16(nil, uint16(useIndex)))
		for _, term := range terms {
			encoding.encoder.Buffer = encoding.encoder.Buffer[:0]
			peer, target := term.splitKey()
			encoding.codeUse(use, summary.ID.GetStartTime(), peer, target)
			entries[getListPrefix(term, getLengthClass(use.Interval))+suffix] = string(encoding.encoder.Buffer)
		}
	}
	for index, use := range slices.Concat(named.Uses, implied.Uses) {
		addRows(&use, index, use.listTerms()...)
	}
	lifetime := &Use{Interval: summary.GetOpenLifetime()}
	if summary.IsDuplicate {
		lifetime.Flags = FlagDuplicate
	}
	addRows(lifetime, 0, NewScriptTerm(summary.Name, summary.Outcome == OutcomePassed))
	if getLengthClass(lifetime.Interval) > 0 {
		addRows(lifetime, 0, longStartsTerm)
	}
	coarse := &Use{Kind: KindPeer, Flags: FlagCoarse, Peer: AnyPeer, Target: summary.Run}
	for _, use := range summary.Uses {
		if use.HasFlag(FlagCoarse) {
			coarse.Interval = coarse.Join(use.Interval)
		}
	}
	if coarse.End != 0 {
		addRows(coarse, 0, CoarseStartsTerm)
	}
	if summary.HasLostCalls {
		lost := &Use{Kind: KindPeer, Flags: FlagCoarse, Peer: AnyPeer, Target: summary.Run, Interval: summary.Lifetime}
		addRows(lost, 0, LostCallsTerm)
	}
	if summary.ClockOffset != 0 {
		addRows(lifetime, 0, NewCorrectedTerm(summary.Script))
	}
	return entries
}

// reader is an lsm.Tree or a snapshot of one.
type reader interface {
	Get(key string) (string, error)
	Scan(start, end string, visit func(key, value string) bool) error
}

func readSummary(source reader, id StartID) (*Summary, error) {
	value, err := source.Get(summaryPrefix + string(id))
	if value == "" {
		return nil, err
	}
	summary, err := DecodeSummary(id, value)
	if err != nil {
		return nil, err
	}
	if value, err = source.Get(impliedPrefix + string(id)); value == "" { // the writer is not done
		return summary, err
	}
	implied, err := DecodeSummary(id, value)
	if err != nil {
		return nil, err
	}
	summary.Uses = append(summary.Uses, implied.Uses...)
	return summary, nil
}

// FindSummary returns nil if the index lacks the start.
func (i Index) FindSummary(id StartID) (*Summary, error) { return readSummary(i.Tree, id) }

// ReplaceSummary changes the entries of a start from those of previous to those of next. Either may be nil.
func (i Index) ReplaceSummary(previous, next *Summary) {
	previousEntries, nextEntries := listEntries(previous), listEntries(next)
	for key, value := range nextEntries { // first, so that a concurrent query misses no use
		if previousEntries[key] != value {
			i.Tree.Set(key, value)
		}
	}
	for key := range previousEntries {
		if nextEntries[key] == "" {
			i.Tree.Set(key, "")
		}
	}
}
