package explain

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// AnomalyKind names a pattern in the history of a key.
type AnomalyKind string

// The kinds of anomaly.
const (
	// LostUpdate is a write that replaced a value that its writer had not read.
	LostUpdate AnomalyKind = "lost_update"
	// OverwrittenWrite is a script that wrote a key and then read another script's value.
	OverwrittenWrite AnomalyKind = "overwritten_write"
	// UnknownOutcome is a change that got no reply.
	UnknownOutcome AnomalyKind = "unknown_outcome"
	// HalfApplied is an UnknownOutcome that left two components with different values.
	HalfApplied AnomalyKind = "half_applied"
	// ExpiredLock is a lock that expired and that another script took while its holder still relied on it.
	ExpiredLock AnomalyKind = "expired_lock"
	// EarlyRead is a script's last read of a key, which another script then wrote.
	EarlyRead AnomalyKind = "early_read"
	// ObservedWrite is another script's write that a failure's message names. It need not be a race.
	ObservedWrite AnomalyKind = "observed_write"
)

// anomalyWeights rank the kinds by how seldom they occur in a run that works.
var anomalyWeights = map[AnomalyKind]float64{LostUpdate: 4, HalfApplied: 4, ExpiredLock: 4, UnknownOutcome: 3, OverwrittenWrite: 3, ObservedWrite: 1.3, EarlyRead: 1}

// anomaly is one instance of a pattern.
type anomaly struct {
	kind AnomalyKind
	// key and channel are raw.
	key, channel string
	description  string
	// notes holds the requests that make up the anomaly, with the role of each.
	notes map[*Request]string
}

// keyHistory is the requests on one key in order of effect. It also holds the requests on
// that key at other components, and on keys that mirror it.
type keyHistory struct {
	*Explainer
	steps    []keyStep
	recorded *causal.RecordedOrder
}

type keyStep struct {
	*Request
	operation *Operation
	script    int
}

func (s *keyStep) isRead() bool { return !s.operation.Kind.IsMutation() }

// isBlindWrite reports whether the step replaces the value whatever it is.
func (s *keyStep) isBlindWrite() bool {
	return (s.operation.Kind == protocol.KindWrite || s.operation.Kind == protocol.KindDelete) && !s.operation.IsUncertain
}

func (s *keyStep) hasSameTarget(other *keyStep) bool {
	return s.ChannelID == other.ChannelID && s.operation.Key == other.operation.Key
}

// isIdempotent reports whether applying the step twice equals applying it once.
func (s *keyStep) isIdempotent() bool {
	return !s.operation.IsUncertain &&
		!slices.Contains([]protocol.Kind{protocol.KindCounter, protocol.KindAppend, protocol.KindPush, protocol.KindPop, protocol.KindPublish}, s.operation.Kind)
}

// hasMissed reports whether the step is a read that certainly did not return what write installed.
func (s *keyStep) hasMissed(write *keyStep) bool {
	read, written := s.operation.State, write.operation.State
	if !s.isRead() || !write.isIdempotent() || read == protocol.StateUnknown || written == protocol.StateUnknown ||
		write.operation.IsGuessed && write.operation.Value == "" { // such as "delete KEY"
		return false
	}
	return (read == protocol.StateAbsent) != (written == protocol.StateAbsent) || read == protocol.StateKnown && read == written && !s.hasObserved(write)
}

// hasObserved reports whether the step is a read that returned what write installed.
func (s *keyStep) hasObserved(write *keyStep) bool {
	read, written := s.operation, write.operation
	switch {
	case !s.isRead() || read.State != written.State || read.State == protocol.StateUnknown || read.State == protocol.StateExists:
		return false
	case read.IsGuessed:
		return written.Value != "" && strings.Contains(" "+read.Value+" ", " "+written.Value+" ")
	default:
		return read.Value == written.Value
	}
}

// newKeyHistory selects the requests on key, which may have taken effect, from an order.
func (e *Explainer) newKeyHistory(order *requestOrder, key string, recorded *causal.RecordedOrder) *keyHistory {
	history := &keyHistory{Explainer: e, recorded: recorded}
	for _, request := range order.requests {
		index := slices.IndexFunc(request.Operations, func(operation Operation) bool { return inspect.IsRelatedKey(operation.Key, key) })
		if index >= 0 && (request.Outcome != protocol.OutcomeFailed || !request.Operations[index].IsGuessed) {
			step := keyStep{request, request.findOperation(request.Operations[index].Key), e.GetScriptIndex(request.ID.Process)}
			history.steps = append(history.steps, step)
		} else if operation := request.findCoveringOperation(key); operation != nil {
			history.steps = append(history.steps, keyStep{request, operation, e.GetScriptIndex(request.ID.Process)})
		}
	}
	return history
}

func (h *keyHistory) newAnomaly(kind AnomalyKind, subject *keyStep, format string, arguments ...any) *anomaly {
	return &anomaly{kind: kind, key: subject.operation.Key, channel: subject.Channel, description: fmt.Sprintf(format, arguments...), notes: map[*Request]string{}}
}

func (h *keyHistory) formatKey(step *keyStep) string {
	return h.Formatter.FormatText(step.operation.Key) + " on " + display.Escape(step.Channel)
}

// findPrevious returns the index of the last step before end that isMatch accepts, or -1.
// It looks back a bounded distance, which keeps the analysis of a busy key linear.
func (h *keyHistory) findPrevious(end int, isMatch func(*keyStep) bool) int {
	const maxDistance = 1000
	for index := end - 1; index >= max(end-maxDistance, 0); index-- {
		if isMatch(&h.steps[index]) {
			return index
		}
	}
	return -1
}

// listAnomalies returns the anomalies in order of their last step.
func (h *keyHistory) listAnomalies(ctx context.Context) ([]*anomaly, error) {
	var anomalies []*anomaly
	for index := range h.steps {
		overwritten, err := h.findOverwrittenWrite(ctx, index)
		if err != nil {
			return nil, err
		}
		anomalies = append(anomalies, h.findLostUpdate(index), h.findUnknownOutcome(index), h.findExpiredLock(index), overwritten)
	}
	return slices.DeleteFunc(anomalies, func(found *anomaly) bool { return found == nil }), nil
}

// findLostUpdate matches: B reads, A writes, B writes. index is B's write.
func (h *keyHistory) findLostUpdate(index int) *anomaly {
	write := &h.steps[index]
	if write.operation.Kind != protocol.KindWrite || write.operation.IsUncertain { // a POST or a server-side script need not replace the value
		return nil
	}
	findOwnStep := func(end int) int {
		return h.findPrevious(end, func(step *keyStep) bool { return step.script == h.steps[end].script && step.hasSameTarget(write) })
	}
	readIndex := findOwnStep(index)
	if readIndex < 0 || !h.steps[readIndex].isRead() {
		return nil
	}
	lostIndex := h.findPrevious(index, func(step *keyStep) bool { return !step.isRead() && step.hasSameTarget(write) })
	if lostIndex < readIndex {
		return nil
	}
	read, lost := &h.steps[readIndex], &h.steps[lostIndex]
	if lost.Outcome != protocol.OutcomeAcknowledged || lost.operation.Kind == protocol.KindExpire || read.operation.State == protocol.StateKnown && read.hasObserved(lost) {
		return nil
	}
	writer, lostWriter := h.GetProcessName(write.script), h.GetProcessName(lost.script)
	found := h.newAnomaly(LostUpdate, write, "%s overwrote %s's %s after a stale read.", writer, lostWriter, h.formatKey(write))
	found.notes[read.Request], found.notes[lost.Request], found.notes[write.Request] = "stale read", "lost write", "overwrites it"
	if ownIndex := findOwnStep(lostIndex); ownIndex >= 0 && h.steps[ownIndex].isRead() {
		found.notes[h.steps[ownIndex].Request] = ""
	}
	return found
}

// findOverwrittenWrite matches: A writes, B writes with nothing recorded between them,
// A reads B's value. index is A's read.
func (h *keyHistory) findOverwrittenWrite(ctx context.Context, index int) (*anomaly, error) {
	read := &h.steps[index]
	if !read.isRead() {
		return nil, nil
	}
	ownIndex := h.findPrevious(index, func(step *keyStep) bool { return step.script == read.script })
	if ownIndex < 0 || !h.steps[ownIndex].isBlindWrite() || read.hasObserved(&h.steps[ownIndex]) {
		return nil, nil
	}
	own := &h.steps[ownIndex]
	otherIndex := h.findPrevious(index, func(step *keyStep) bool {
		return step.isBlindWrite() && step.hasSameTarget(own) && read.hasObserved(step)
	})
	if otherIndex < ownIndex {
		return nil, nil
	}
	other := &h.steps[otherIndex]
	if isIntended, err := isRecordedBefore(ctx, h.recorded, own.Request, other.Request); isIntended || err != nil {
		return nil, err
	}
	reader, writer := h.GetProcessName(read.script), h.GetProcessName(other.script)
	found := h.newAnomaly(OverwrittenWrite, own, "%s overwrote %s's %s before %s read it back.", writer, reader, h.formatKey(own), reader)
	if !read.hasSameTarget(own) {
		found.description += fmt.Sprintf(" The value reached %s through two hidden components, as %s.", reader, h.formatKey(read))
	}
	found.notes[own.Request], found.notes[other.Request], found.notes[read.Request] = "lost write", "overwrites it", "reads "+writer+"'s value"
	return found, nil
}

// findExpiredLock matches: A takes a lock that expires, B takes it although nobody released it,
// A uses it again. index is A's use.
func (h *keyHistory) findExpiredLock(index int) *anomaly {
	use := &h.steps[index]
	isMutation := func(step *keyStep) bool { return !step.isRead() && step.hasSameTarget(use) }
	ownIndex := h.findPrevious(index, func(step *keyStep) bool {
		return step.script == use.script && isMutation(step) && step.operation.Kind != protocol.KindExpire
	})
	if ownIndex < 0 || use.operation.Kind == protocol.KindLock || h.steps[ownIndex].operation.Kind != protocol.KindLock || !h.steps[ownIndex].operation.Expires {
		return nil
	}
	own, between := &h.steps[ownIndex], h.steps[ownIndex+1:index]
	otherIndex := slices.IndexFunc(between, func(step keyStep) bool { return step.script != use.script && isMutation(&step) })
	if otherIndex < 0 || between[otherIndex].operation.Kind != protocol.KindLock ||
		own.Outcome != protocol.OutcomeAcknowledged || between[otherIndex].Outcome != protocol.OutcomeAcknowledged {
		return nil
	}
	other, holder := &between[otherIndex], h.GetProcessName(use.script)
	found := h.newAnomaly(ExpiredLock, own, "%s's lock %s expired, and %s took it before %s released it.", holder, h.formatKey(own), h.GetProcessName(other.script), holder)
	found.notes[own.Request], found.notes[other.Request], found.notes[use.Request] = "takes the lock", "takes it again", "no longer holds it"
	return found
}

// findUnknownOutcome matches a change whose result the script did not learn, and adds what later
// reads at each component saw, and where the same change was acknowledged.
func (h *keyHistory) findUnknownOutcome(index int) *anomaly {
	change := &h.steps[index]
	if change.isRead() || change.IsBlocking || change.operation.Kind == protocol.KindSubscribe || change.Outcome != protocol.OutcomeUnknown {
		return nil
	}
	format := "%s got no reply to its change of %s."
	if change.ReplyAccess != 0 {
		format = "%s got an inconclusive reply to its change of %s."
	}
	found := h.newAnomaly(UnknownOutcome, change, format, h.GetProcessName(change.script), h.formatKey(change))
	found.notes[change.Request] = "outcome unknown"
	isApplied, isOverwritten := map[string]bool{}, map[string]bool{} // by channel
	for otherIndex := range h.steps {
		other := &h.steps[otherIndex]
		hasChange, isDecided := isApplied[other.Channel]
		isSameChange := other.script == change.script && other.operation.Kind == change.operation.Kind && other.operation.Value == change.operation.Value
		switch {
		case other.operation.Key != change.operation.Key || other.Outcome != protocol.OutcomeAcknowledged:
		case isSameChange && other.ChannelID == change.ChannelID && other.isIdempotent() && other.ReplyTime.After(change.SendTime):
			return nil // a retry succeeded, or this is the retransmission of a request that did
		case hasChange:
		case isSameChange && other.ChannelID != change.ChannelID:
			isApplied[other.Channel], found.notes[other.Request] = true, "acknowledged"
		case otherIndex < index:
		case !other.isRead():
			isOverwritten[other.Channel] = true
		case change.isIdempotent() && other.hasObserved(change):
			isApplied[other.Channel], found.notes[other.Request] = true, "has the change"
		case !isDecided && !isOverwritten[other.Channel] && other.hasMissed(change):
			isApplied[other.Channel], found.notes[other.Request] = false, "lacks the change"
		}
	}
	found.describeOutcome(isApplied)
	return found
}

func (f *anomaly) describeOutcome(isApplied map[string]bool) {
	var applied, missing []string
	for channel, hasChange := range isApplied {
		if hasChange {
			applied = append(applied, display.Escape(channel))
		} else {
			missing = append(missing, display.Escape(channel))
		}
	}
	slices.Sort(applied)
	slices.Sort(missing)
	switch hasChange, isDecided := isApplied[f.channel]; {
	case !isDecided:
		f.description += " It may have taken effect: no later read shows whether it did."
	case hasChange:
		f.description += " A later read shows that it took effect anyway."
	default:
		f.description += " A later read did not see it."
	}
	if len(applied) > 0 && len(missing) > 0 {
		f.kind = HalfApplied
		f.description += fmt.Sprintf(" The change is half applied: %s has it and %s does not.", strings.Join(applied, ", "), strings.Join(missing, ", "))
	} else if len(applied) > 0 && !isApplied[f.channel] {
		f.description += " The change may be half applied: " + strings.Join(applied, ", ") + " has it."
	}
}

// findEarlyRead matches: A reads, B then writes with nothing recorded between them, and A
// does not use the key again. index is A's read.
func (h *keyHistory) findEarlyRead(ctx context.Context, index int) (*anomaly, error) {
	read, later := &h.steps[index], h.steps[index+1:]
	writeIndex := slices.IndexFunc(later, func(step keyStep) bool { return !step.isRead() && step.hasSameTarget(read) })
	if !read.isRead() || writeIndex < 0 || slices.ContainsFunc(later, func(step keyStep) bool { return step.script == read.script }) {
		return nil, nil
	}
	write := &later[writeIndex]
	if isIntended, err := isRecordedBefore(ctx, h.recorded, read.Request, write.Request); isIntended || err != nil {
		return nil, err
	}
	found := h.newAnomaly(EarlyRead, read, "%s read %s before %s wrote it, and nothing makes it wait for that write.",
		h.GetProcessName(read.script), h.formatKey(read), h.GetProcessName(write.script))
	found.notes[read.Request], found.notes[write.Request] = "early read", "late write"
	return found, nil
}

// findObservedWrite matches: B writes, A reads B's value. index is A's read.
func (h *keyHistory) findObservedWrite(index int) *anomaly {
	read := &h.steps[index]
	writeIndex := h.findPrevious(index, func(step *keyStep) bool { return !step.isRead() && step.hasSameTarget(read) })
	if writeIndex < 0 || h.steps[writeIndex].script == read.script || !read.hasObserved(&h.steps[writeIndex]) {
		return nil
	}
	write := &h.steps[writeIndex]
	writer := h.GetProcessName(write.script)
	found := h.newAnomaly(ObservedWrite, read, "%s wrote %s. %s read that value, and its message names the key or the value.", writer, h.formatKey(read), h.GetProcessName(read.script))
	found.notes[write.Request], found.notes[read.Request] = "sets the value", "reads "+writer+"'s value"
	return found
}
