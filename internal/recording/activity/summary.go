// Package activity defines the summary of one script start, and the index over all summaries.
//
// A Summary says what a start read and wrote and when, with whom it exchanged requests, and how it ended. It is derived
// from the events (package analysis/summarize) and holds no value. An Index answers a Query: who wrote a key before
// some time, who used a peer, and which starts a script had. Its answers only select recordings, so a false match costs
// time and never changes what a command states.
package activity

import (
	"encoding/binary"
	"slices"
	"time"

	"reprise/internal/model/event"
)

// Time is in microseconds since the Unix epoch. 0 means none.
type Time int64

// MaxTime ends an interval that is still open.
const MaxTime Time = 1<<56 - 1

// NewTime converts moment, clamped to [1, MaxTime].
func NewTime(moment time.Time) Time { return min(max(Time(moment.UnixMicro()), 1), MaxTime) }

// GetWallTime is the inverse of NewTime.
func (t Time) GetWallTime() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Add returns t plus duration, clamped to [0, MaxTime].
func (t Time) Add(duration time.Duration) Time {
	return min(max(t+Time(duration.Microseconds()), 0), MaxTime)
}

// Interval includes both ends.
type Interval struct{ Start, End Time }

// Overlaps reports whether the intervals share an instant.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Widen returns the interval with margin added at both ends.
func (i Interval) Widen(margin time.Duration) Interval {
	return Interval{i.Start.Add(-margin), i.End.Add(margin)}
}

// Join returns the smallest interval that contains both. The zero Interval is empty.
func (i Interval) Join(other Interval) Interval {
	if i == (Interval{}) {
		return other
	} else if other == (Interval{}) {
		return i
	}
	return Interval{min(i.Start, other.Start), max(i.End, other.End)}
}

// GetLength saturates at about 100 years.
func (i Interval) GetLength() time.Duration {
	const maxLength = 1 << 52
	return time.Duration(min(max(i.End-i.Start, 0), maxLength)) * time.Microsecond
}

// StartID identifies a start in every Index. IDs sort by start time.
type StartID string

const timeSize, scriptIDSize = 7, 8

// NewStartID returns the ID of the script that started at startTime.
func NewStartID(startTime Time, script event.ScriptID) StartID {
	folded := binary.BigEndian.Uint64(script[:]) ^ binary.LittleEndian.Uint64(script[scriptIDSize:])
	return StartID(encodeTime(startTime) + string(binary.BigEndian.AppendUint64(nil, folded)))
}

// GetStartTime returns the argument of NewStartID.
func (id StartID) GetStartTime() Time { return decodeTime(string(id)) }

// GetScriptPart returns the part of the ID that does not depend on the start time.
func (id StartID) GetScriptPart() string { return string(id[min(timeSize, len(id)):]) }

func encodeTime(moment Time) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(min(max(moment, 0), MaxTime)))[8-timeSize:])
}

func decodeTime(encoded string) (moment Time) {
	for index := range min(len(encoded), timeSize) {
		moment = moment<<8 | Time(encoded[index])
	}
	return moment
}

// Outcome says how a start ended.
type Outcome uint8

// The outcomes.
const (
	OutcomeOpen   Outcome = iota // no end is saved yet
	OutcomePassed                // it exited with status 0
	OutcomeFailed                // it exited nonzero, was killed, or has lost its end
)

// Start describes one start of a script.
type Start struct {
	ID     StartID
	Script event.ScriptID
	// Run, Name, Host, Agent and Labels are raw, and as in event.Script. Labels are KEY=VALUE.
	Run, Name, Host, Agent string
	Labels                 []string
	// Program is a hash of the words of the command line that name the code.
	Program uint64
	// Lifetime ends with the last saved event.
	Lifetime Interval
	// ClockOffset has been added to all times, because the wall clock of the host was wrong.
	ClockOffset time.Duration
	Outcome     Outcome
	AccessCount uint64
	// HasGap says that some of its calls are not recorded.
	HasGap bool
	// HasLostCalls says that a fault is the reason: it was refused, or has lost events or its end.
	HasLostCalls bool
	// IsCoarse says that its events were not decoded. One such start of each group of streams has the uses of all, with
	// FlagCoarse.
	IsCoarse bool
	// IsDuplicate says that its first stream is in another group of stores, whose index therefore has it too.
	IsDuplicate bool
}

// Kind says what a Use is of.
type Kind uint8

// The kinds.
const (
	KindKey   Kind = iota // one key, row or file
	KindRange             // any targets of a namespace that start with Target
	KindPeer              // a peer, for as long as a connection to it was open
)

// Flags describe a Use.
type Flags uint8

// The flags.
const (
	// FlagLocal marks a file or another object of the host.
	FlagLocal Flags = 1 << iota
	// FlagOpaque marks a peer that got a request with unknown effects, or none.
	FlagOpaque
	// FlagRefused marks a peer to which a request or connect failed or got no reply, and the session of a start that has
	// not passed.
	FlagRefused
	// FlagSession marks the key that both ends of one SSH connection write. That of the server has FlagImplied.
	FlagSession
	// FlagImplied marks a use whose key no request names, such as that of a redirection. It is indexed only if it is a
	// write.
	FlagImplied
	// FlagCoarse marks a use that is known only from segment headers. Its Target is the name of the run.
	FlagCoarse
	// FlagDuplicate marks the lifetime of a start with IsDuplicate.
	FlagDuplicate
	// FlagDependentKeys marks a decoded peer on which a write of one key can change another, as through a trigger or a
	// view.
	FlagDependentKeys
)

// AllFields is the Use.Fields of a whole key.
const AllFields = ^uint32(0)

// Use is the accesses of a start to one resource during one interval.
type Use struct {
	Kind  Kind
	Flags Flags
	// Peer is an address, which ends in @HOST if it is local to one.
	Peer string
	// Namespace is a hash of the peer and the table, or of a file's name. Class is one of the columns by which Target
	// selects a row. Different targets of one class never overlap.
	Namespace uint64
	Class     uint16
	// Target is as in protocol.Operation.FormatTarget without a field, after ShortenTarget.
	Target string
	// Fields has a bit for the hash of each field that was used, and WrittenFields for each that was written.
	Fields, WrittenFields uint32
	Interval
	// ReadTime is that of the first read, and WriteTime that of the last write. Either may be 0.
	ReadTime, WriteTime Time
	// Tokens are hashes of the words that the writes added to the value or removed, or that an undecoded peer got.
	Tokens []uint32
	// RequestCount and Wait, which is the longest request or connect, describe a KindPeer.
	RequestCount uint64
	Wait         Interval
}

// HasFlag reports whether the use has one of flags.
func (u *Use) HasFlag(flags Flags) bool { return u.Flags&flags != 0 }

// Summary is all that an Index knows of a start.
type Summary struct {
	Start
	// Uses has at most MaxUseCount elements.
	Uses []Use
	// MessageTokens are hashes of the last words of its output, unless it has passed.
	MessageTokens []uint32
}

// MaxUseCount bounds Summary.Uses.
const MaxUseCount = 4096

// IsExactSubject reports whether the summary has all that selects the causes of its start: its keys and its message.
func (s *Summary) IsExactSubject() bool { return !s.IsCoarse && s.Outcome != OutcomePassed }

// HasCoarseUses reports whether some use has FlagCoarse.
func (s *Summary) HasCoarseUses() bool {
	return slices.ContainsFunc(s.Uses, func(use Use) bool { return use.HasFlag(FlagCoarse) })
}

// CorrectClock adds offset to all times.
func (s *Summary) CorrectClock(offset time.Duration) {
	if offset == 0 {
		return
	}
	times := []*Time{&s.Lifetime.Start, &s.Lifetime.End}
	for index := range s.Uses {
		use := &s.Uses[index]
		times = append(times, &use.Start, &use.End, &use.ReadTime, &use.WriteTime, &use.Wait.Start, &use.Wait.End)
	}
	for _, moment := range times {
		if *moment != 0 && *moment != MaxTime {
			*moment = max(moment.Add(offset), 1)
		}
	}
	s.ID, s.ClockOffset = NewStartID(s.Lifetime.Start, s.Script), s.ClockOffset+offset
}

// IsValid reports whether an Index can hold the summary.
func (s *Summary) IsValid() bool { return len(s.ID) == startIDSize && len(s.Uses) <= MaxUseCount }
