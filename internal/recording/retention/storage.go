package retention

// A store's index of the runs is an lsm.Tree with these keys:
//
//	e NAME                    its entry, as JSON
//	q NAME                    the run needs a look in each pass, since it has changed or is not finished with
//	d TIME NAME               it needs one at that time
//	t CLASS END NAME          its lifetime and what it may share with a failure (encodeSubject)
//	f CLASS END NAME          the same, if it has failed or is running
//	p KIND TERM 0 NAME        it has that peer, host, label or recording ID, or is the name of a combination
//	w TOPIC NAME              it needs a look once that run or combination changes
//	n TOPIC                   which has happened in this pass
//
// CLASS is the order of magnitude of the lifetime's length, which bounds the END of those that overlap an interval.

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"math/bits"
	"strings"
	"time"

	"reprise/internal/model/resource"
	"reprise/internal/recording"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
)

const (
	entryPrefix   = "e"
	queuePrefix   = "q"
	duePrefix     = "d"
	timePrefix    = "t"
	failurePrefix = "f"
	watchPrefix   = "w"
	noticePrefix  = "n"

	peerPrefix  = "pp"
	hostPrefix  = "ph"
	labelPrefix = "pl"
	idPrefix    = "pi"
	aliasPrefix = "pa"

	// indexedIDLength is the number of digits of a recording's ID that are indexed.
	indexedIDLength = 12
	// maxSeconds keeps the times of a host with a wrong clock within the keys.
	maxSeconds = 1 << 40
)

func getSeconds(moment time.Time) uint64 { return uint64(min(max(moment.Unix(), 0), maxSeconds)) }

func encodeSeconds(seconds uint64) string { return string(binary.BigEndian.AppendUint64(nil, seconds)) }

func getTimeKey(prefix string, lifetime recording.Interval, name string) string {
	start, end := getSeconds(lifetime.Start), getSeconds(lifetime.End)
	return prefix + string([]byte{byte(bits.Len64(end-min(start, end)) / 3)}) + encodeSeconds(end) + name
}

// encodeSubject keeps what findNeighbors needs of a run that is no failure.
func encodeSubject(run subject) string {
	var encoder object.Encoder
	encoder.PutString(run.Name)
	for _, moment := range []time.Time{run.StartTime, run.EndTime} {
		encoder.PutUint(uint64(moment.Unix()))
		encoder.PutUint(uint64(moment.Nanosecond()))
	}
	encoder.PutUint(uint64(run.clockOffset))
	for _, flag := range []bool{run.IsClean(), run.IsRunning, run.HasRepeatedScript} {
		encoder.PutBool(flag)
	}
	encoder.PutUint(uint64(len(run.Peers)))
	for _, peer := range run.Peers {
		encoder.PutString(peer)
	}
	for _, use := range run.Resources {
		encoder.PutUint(uint64(use))
	}
	return string(encoder.Buffer)
}

func decodeSubject(value string) subject {
	d := object.Decoder{Buffer: []byte(value)}
	getTime := func() time.Time { return time.Unix(int64(d.GetUint()), int64(d.GetUint())) }
	run := subject{&recording.RunStatus{Name: d.GetString(), Summary: recording.Summary{StartTime: getTime(), EndTime: getTime()}}, time.Duration(d.GetUint())}
	run.HasSucceeded, run.IsRunning, run.HasRepeatedScript = d.GetBool(), d.GetBool(), d.GetBool()
	for range d.GetUint() {
		run.Peers = append(run.Peers, d.GetString())
	}
	for len(d.Buffer) > 0 {
		run.Resources = append(run.Resources, resource.Use(d.GetUint()))
	}
	return run
}

// listKeys returns all keys and values that describe e, which may be nil.
func (e *entry) listKeys() map[string]string {
	if e == nil {
		return nil
	}
	encoded, _ := json.Marshal(e) // its times have been JSON before, or are this store's
	name, run := e.Status.Name, e.getSubject()
	keys := map[string]string{entryPrefix + name: string(encoded)}
	if !e.DueTime.IsZero() {
		keys[duePrefix+encodeSeconds(getSeconds(e.DueTime))+name] = name
	}
	termValue := encodeSeconds(getSeconds(run.StartTime)) + encodeSeconds(getSeconds(run.EndTime)) + name
	for prefix, terms := range map[string][]string{peerPrefix: run.Peers, hostPrefix: run.Hosts, labelPrefix: run.Labels, idPrefix: e.IDs, aliasPrefix: map[bool][]string{true: {""}}[e.IsAlias]} {
		for _, term := range terms {
			keys[prefix+term+"\x00"+name] = termValue
		}
	}
	if e.HasSummary {
		for _, lifetime := range run.listLifetimes() {
			if keys[getTimeKey(timePrefix, lifetime, name)] = encodeSubject(run); e.isFailure() {
				keys[getTimeKey(failurePrefix, lifetime, name)] = encodeSubject(run)
			}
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
	if maps.Equal(previousKeys, nextKeys) {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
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
	i.state.RunCount += min(len(nextKeys), 1) - min(len(previousKeys), 1)
	delete(i.members, name)
	if previous.getFacts() != next.getFacts() {
		delete(i.failures, name)
		for _, topic := range append(previous.listTopics(), next.listTopics()...) {
			i.tree.Set(noticePrefix+topic, "1")
		}
	}
}

// scanner is an lsm.Tree or a snapshot of it.
type scanner interface {
	Scan(start, end string, visit func(key, value string) bool) error
}

func scanPrefix(source scanner, prefix string, visit func(rest, value string) bool) error {
	return source.Scan(prefix, lsm.GetPrefixEnd(prefix), func(key, value string) bool { return visit(key[len(prefix):], value) })
}

// scanInterval visits the subjects under timePrefix or failurePrefix whose lifetimes overlap interval, and some within a second of it.
// One with two lifetimes may be visited twice.
func scanInterval(source scanner, prefix string, interval recording.Interval, visit func(subject)) error {
	since, until := getSeconds(interval.Start), getSeconds(interval.End)
	for class := 0; ; class++ {
		hasClass := false // it skips the classes that are empty
		err := source.Scan(prefix+string([]byte{byte(class)}), lsm.GetPrefixEnd(prefix), func(key, _ string) bool {
			class, hasClass = int(key[len(prefix)]), true
			return false
		})
		if err != nil || !hasClass {
			return err
		}
		classPrefix := prefix + string([]byte{byte(class)})
		err = source.Scan(classPrefix+encodeSeconds(since), classPrefix+encodeSeconds(until+1<<(3*class+2)+1), func(_, value string) bool {
			if run := decodeSubject(value); overlaps(run.listLifetimes(), []recording.Interval{interval}, time.Second) {
				visit(run)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
}

// scanTerms visits the runs that have a term which starts with termPrefix and matches, and that were active within a second of interval.
func scanTerms(source scanner, prefix, termPrefix string, matches func(term string) bool, interval recording.Interval, visit func(name string)) error {
	const timesSize, maxSkippedCount = 16, 256
	since, until := encodeSeconds(getSeconds(interval.Start)), encodeSeconds(getSeconds(interval.End))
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
