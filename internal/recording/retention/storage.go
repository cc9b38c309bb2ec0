package retention

// A store's index of the runs is an lsm.Tree with these keys:
//
//	e NAME                    its entry, as JSON
//	q NAME                    the run needs a look in each pass, since it has changed or is not finished with
//	d TIME NAME               it needs one at that time
//	t CLASS END NAME          its related.Entry, in a related.TreeIndex
//	s ORDER                   its end and its name, under its recording.GetOrderKey
//	f CLASS END NAME          the same, if it has failed or is running; also, with 0 INDEX, each of its SkewedFailures
//	p KIND TERM 0 NAME        it has that peer, host, label, recording ID or owner of a hold, or is the name of a combination
//	v GROUP 0 END NAME        it has published data in that group, with its size
//	w TOPIC NAME              it needs a look once that run or combination changes
//	n TOPIC                   which has happened in this pass

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/lsm"
)

const (
	entryPrefix   = "e"
	queuePrefix   = "q"
	duePrefix     = "d"
	timePrefix    = "t"
	orderPrefix   = "s"
	failurePrefix = "f"
	watchPrefix   = "w"
	noticePrefix  = "n"

	evictablePrefix = "v"

	peerPrefix  = "pp"
	hostPrefix  = "ph"
	labelPrefix = "pl"
	idPrefix    = "pi"
	aliasPrefix = "pa"
	holdPrefix  = "po"

	// indexedIDLength is the number of digits of a recording's ID that are indexed.
	indexedIDLength = 12
)

// listKeys returns the keys and values by which e, which may be nil, is found.
func (e *entry) listKeys() map[string]string {
	if e == nil {
		return nil
	}
	name, run := e.Status.Name, e.getSubject()
	keys := make(map[string]string, 8)
	if !e.DueTime.IsZero() {
		keys[duePrefix+related.EncodeSeconds(related.GetSeconds(e.DueTime))+name] = name
	}
	termValue := related.EncodeSeconds(related.GetSeconds(run.StartTime)) + related.EncodeSeconds(related.GetSeconds(run.EndTime)) + name
	for prefix, terms := range map[string][]string{peerPrefix: run.Peers, hostPrefix: run.Hosts, labelPrefix: run.Labels, idPrefix: e.IDs, aliasPrefix: map[bool][]string{true: {""}}[e.IsAlias]} {
		for _, term := range terms {
			keys[prefix+term+"\x00"+name] = termValue
		}
	}
	if e.HasSummary {
		treeKeys := run.ListTreeKeys(timePrefix)
		if e.isFailure() {
			treeKeys = append(treeKeys, run.ListTreeKeys(failurePrefix)...)
		}
		for _, key := range treeKeys {
			keys[key] = run.Encode()
		}
	}
	for index, interval := range e.SkewedFailures {
		skewed := related.Entry{RunStatus: &recording.RunStatus{Name: name, Summary: recording.Summary{StartTime: interval.Start, EndTime: interval.End}}}
		keys[fmt.Sprint(skewed.ListTreeKeys(failurePrefix)[0], "\x00", index)] = skewed.Encode()
	}
	e.addEvictableKeys(keys)
	e.addOrderKeys(keys)
	for _, hold := range run.Holds {
		if !hold.IsCausal {
			keys[holdPrefix+hold.GetOwnerName()+"\x00"+name] = termValue
		}
	}
	return keys
}

// readEntry returns nil if the index lacks the run.
func (i *index) readEntry(name string) (*entry, error) {
	value, err := i.tree.Get(entryPrefix + name)
	if value == "" {
		return nil, err
	}
	var known entry
	err = json.Unmarshal([]byte(value), &known)
	known.Status.Name = name // JSON replaces what is not UTF-8
	return &known, err
}

// findEntry is readEntry, after whose failure the index is no longer usable.
func (i *index) findEntry(name string) *entry {
	known, err := i.readEntry(name)
	i.noteError(err)
	return known
}

// replaceEntry changes the keys of a run from those of previous to those of next. Either may be nil.
func (i *index) replaceEntry(name string, previous, next *entry) {
	previousKeys, nextKeys := previous.listKeys(), next.listKeys()
	if previous != nil {
		stored, err := i.tree.Get(entryPrefix + name)
		previousKeys[entryPrefix+name] = stored
		i.noteError(err)
	}
	if next != nil {
		encoded, _ := json.Marshal(next) // its times have been JSON before, or are this store's
		nextKeys[entryPrefix+name] = string(encoded)
	}
	if maps.Equal(previousKeys, nextKeys) {
		return
	}
	isFactChanged := previous.getFacts() != next.getFacts()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for key, value := range nextKeys {
		if previousKeys[key] != value {
			i.setKey(key, value)
		}
	}
	for key := range previousKeys { // last, so that no scan misses a failure whose key changes
		if nextKeys[key] == "" {
			i.setKey(key, "")
		}
	}
	i.state.RunCount += min(len(nextKeys), 1) - min(len(previousKeys), 1)
	delete(i.members, name)
	if isFactChanged {
		delete(i.failures, name)
		for _, topic := range append(previous.listTopics(), next.listTopics()...) {
			i.tree.Set(noticePrefix+topic, "1")
		}
	}
}

// setKey changes the tree, and then drops the cache that has the key.
func (i *index) setKey(key, value string) {
	switch i.tree.Set(key, value); key[:1] {
	case timePrefix:
		i.runCache.Store(nil)
	case failurePrefix:
		i.failureCache.Store(nil)
	}
}

func scanPrefix(source related.Tree, prefix string, visit func(rest, value string) bool) error {
	return source.Scan(prefix, lsm.GetPrefixEnd(prefix), func(key, value string) bool { return visit(key[len(prefix):], value) })
}

// scanTerms visits the runs that have a term which starts with termPrefix and matches, and that were active within a second of interval.
func scanTerms(
	source related.Tree, prefix, termPrefix string, matches func(term string) bool, interval recording.Interval, visit func(name string),
) error {
	const timesSize, maxSkippedCount = 16, 256
	since, until := related.EncodeSeconds(related.GetSeconds(interval.Start)), related.EncodeSeconds(related.GetSeconds(interval.End))
	for start := prefix + termPrefix; start != ""; {
		from, lastTerm, isMatch, skippedCount := start, "\x00", false, 0
		start = ""
		err := source.Scan(from, lsm.GetPrefixEnd(prefix+termPrefix), func(key, value string) bool {
			name := value[timesSize:]
			if term := key[len(prefix) : len(key)-len(name)-1]; term != lastTerm {
				lastTerm, isMatch, skippedCount = term, matches(term), 0
			}
			if isMatch && value[:timesSize/2] <= until && value[timesSize/2:timesSize] >= since {
				visit(strings.Clone(name))
			} else if skippedCount++; !isMatch && skippedCount > maxSkippedCount && !strings.Contains(lastTerm, "\x00") {
				start = prefix + lastTerm + "\x01"
			}
			return start == ""
		})
		if err != nil {
			return err
		}
	}
	return nil
}
