package retention

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/bits"
	"strings"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/lsm"
)

// A store's index of the runs is an lsm.Tree with these keys:
//
//	e NAME                      its entry, as JSON
//	q NAME                      the run needs a look in each pass, since it has changed or is not finished with
//	d TIME NAME                 it needs one a retention period after that time, so the setting may change
//	r TIME NAME                 it needs one at that time
//	p KIND TERM 0 ^START NAME   it has that term, and the value is its end. Runs with one term are in the order of a listing
//	w TOPIC NAME                it needs a look once that run or combination changes
//	x NAME 0 TOPIC              the topic is fired when that run, which may be in another group, has other facts than the value
const (
	entryPrefix   = "e"
	queuePrefix   = "q"
	duePrefix     = "d"
	recheckPrefix = "r"
	watchPrefix   = "w"
	pollPrefix    = "x"

	// Each run has one term of durationPrefix and one of namePrefix. The last three kinds have only the empty term.
	durationPrefix     = "pd"
	namePrefix         = "pn"
	peerPrefix         = "pp"
	hostPrefix         = "ph"
	labelPrefix        = "pl"
	idPrefix           = "pi"
	failureGroupPrefix = "pg"
	failurePrefix      = "pf"
	runningPrefix      = "pr"
	aliasPrefix        = "pa"

	// indexedIDLength is the number of digits of a recording's ID that are indexed.
	indexedIDLength = 12
	timeSize        = 8
)

// sortedKeys is an lsm.Tree or a snapshot of one.
type sortedKeys interface {
	Scan(start, end string, visit func(key, value string) bool) error
}

func encodeNumber(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

func decodeNumber(encoded string) uint64 { return binary.BigEndian.Uint64([]byte(encoded[:timeSize])) }

func encodeTime(moment time.Time) string { return encodeNumber(recording.GetSortTime(moment)) }

// getDurationTerm classifies runs by length, so that a search by time need not visit the short runs that began much earlier.
func getDurationTerm(microseconds uint64) string {
	return string(rune('a' + max(bits.Len64(microseconds)-24, 0)/3))
}

// getMaxDuration returns an upper bound for the runs with a result of getDurationTerm.
func getMaxDuration(term string) uint64 { return 1 << min(3*int(term[0]-'a')+26, 63) }

// listKeys returns all keys and values that describe e, which may be nil, except for the entry itself.
func (e *entry) listKeys() map[string]string {
	if e == nil {
		return nil
	}
	run, keys := &e.Status, map[string]string{}
	if e.IsWaiting {
		keys[duePrefix+encodeTime(e.SavedTime)+run.Name] = "1"
	}
	if !e.RecheckTime.IsZero() {
		keys[recheckPrefix+encodeTime(e.RecheckTime)+run.Name] = "1"
	}
	start, end := recording.GetSortTime(run.StartTime), recording.GetSortTime(run.EndTime)
	if run.IsRunning {
		end = math.MaxInt64
	}
	suffix := "\x00" + encodeNumber(^start) + run.Name
	value := encodeNumber(end) + string([]byte{byte(len(run.Name))})
	addTerms := func(hasTerms bool, prefix string, terms ...string) {
		for index := 0; hasTerms && index < len(terms); index++ {
			keys[prefix+terms[index]+suffix] = value
		}
	}
	addTerms(e.HasStreams, durationPrefix, getDurationTerm(max(end, start)-start))
	addTerms(e.HasStreams, namePrefix, run.Name)
	addTerms(true, peerPrefix, run.Peers...)
	addTerms(true, hostPrefix, listHostTerms(run.Hosts)...)
	addTerms(true, labelPrefix, run.Labels...)
	addTerms(true, idPrefix, e.IDs...)
	addTerms(true, failureGroupPrefix, e.FailureGroups...)
	addTerms(e.HasStreams && run.IsFailed(), failurePrefix, "")
	addTerms(run.IsRunning, runningPrefix, "")
	addTerms(e.IsAlias, aliasPrefix, "")
	return keys
}

// findEntry returns nil if the index lacks the run. After a failure the index is rebuilt.
func (i *index) findEntry(name string) *entry {
	known, err := i.readEntry(name, nil)
	i.noteError(err)
	return known
}

// readEntry returns expected, which may be nil, if the index still has that.
func (i *index) readEntry(name string, expected *entry) (*entry, error) {
	value, err := i.tree.Get(entryPrefix + name)
	if value == "" {
		return nil, err
	} else if expected != nil && expected.encoded == value {
		return expected, nil
	}
	known := &entry{encoded: value}
	err = json.Unmarshal([]byte(value), known)
	known.Status.Name = name // JSON replaces what is not UTF-8
	return known, err
}

// replaceEntry changes the keys of a run to those of next, which may be nil. It reports whether they were
// those of expected. Otherwise a concurrent look has changed them, and may have had the later listing.
func (i *index) replaceEntry(name string, expected, next *entry) (wasExpected bool) {
	var encoded []byte
	if next != nil {
		encoded, _ = json.Marshal(next) // its times have been JSON before, or are this store's
	}
	nextKeys := next.listKeys()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	previous, err := i.readEntry(name, expected)
	i.err = cmp.Or(i.err, err)
	if cmp.Or(previous, &entry{}).encoded == string(encoded) {
		return true
	}
	previousKeys := previous.listKeys()
	i.tree.Set(entryPrefix+name, string(encoded))
	for key := range previousKeys {
		if nextKeys[key] == "" {
			i.tree.Set(key, "")
		}
	}
	for key, value := range nextKeys {
		if previousKeys[key] != value {
			i.tree.Set(key, value)
		}
	}
	if previous == nil {
		i.state.RunCount++
	} else if next == nil {
		i.state.RunCount--
	}
	if previous.getFacts() != next.getFacts() {
		for _, topic := range append(previous.listTopics(), next.listTopics()...) {
			i.notices[topic] = true
		}
	}
	return previous == expected
}

func scanPrefix(source sortedKeys, prefix string, visit func(rest, value string) bool) error {
	return source.Scan(prefix, lsm.GetPrefixEnd(prefix), func(key, value string) bool { return visit(key[len(prefix):], value) })
}

// listHostTerms ignores the letter case, as a filter does.
func listHostTerms(hosts []string) (terms []string) {
	for _, host := range hosts {
		terms = append(terms, strings.ToLower(host))
	}
	return terms
}
