package dns

// A dynamic update (RFC 2136) checks its prerequisites and applies its changes in one step.

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"reprise/internal/analysis/protocol"
)

// setState is what an update shows of one recordSet.
type setState struct {
	recordSet
	// records are members. isComplete says that there are no others, and hasOthers that there are.
	records               map[string]bool
	isComplete, hasOthers bool
}

func (s *setState) getValue() protocol.Value {
	switch {
	case s.isComplete && len(s.records) > 0:
		return protocol.NewValue([]byte(formatSet(slices.Collect(maps.Keys(s.records)))))
	case s.isComplete || s.hasOthers || len(s.records) > 0:
		return protocol.NewExistence(!s.isComplete)
	default:
		return protocol.Value{}
	}
}

// getFailureCode returns the code with which a server refuses s as a prerequisite.
func (s *setState) getFailureCode() dnsmessage.RCode {
	switch isName, isAbsent := s.recordType == dnsmessage.TypeALL, s.getValue().State == protocol.StateAbsent; {
	case isName && isAbsent:
		return codeNameExists
	case isName:
		return dnsmessage.RCodeNameError
	case isAbsent:
		return codeSetExists
	default:
		return codeSetMismatch
	}
}

// setTable has the states of one section of an update.
type setTable struct {
	ordered []*setState
	byName  map[string]map[dnsmessage.Type]*setState
}

func newSetTable() *setTable { return &setTable{byName: map[string]map[dnsmessage.Type]*setState{}} }

func (t *setTable) getOrAddState(set recordSet) (state *setState, isNew bool) {
	if state = t.byName[set.name][set.recordType]; state != nil {
		return state, false
	}
	if t.byName[set.name] == nil {
		t.byName[set.name] = map[dnsmessage.Type]*setState{}
	}
	state = &setState{recordSet: set, records: map[string]bool{}}
	t.byName[set.name][set.recordType], t.ordered = state, append(t.ordered, state)
	return state, true
}

func (t *setTable) isNameAbsent(name string) bool {
	state := t.byName[name][dnsmessage.TypeALL]
	return state != nil && state.isComplete
}

// parsePrerequisites follows section 2.4.
func parsePrerequisites(update *dnsmessage.Message) *setTable {
	required := newSetTable()
	for _, record := range update.Answers {
		state, _ := required.getOrAddState(getRecordSet(record.Header))
		switch record.Header.Class {
		case dnsmessage.ClassANY:
			state.hasOthers = true
		case classNone:
			state.isComplete = true
		default:
			state.isComplete, state.records[formatRecord(record.Body)] = true, true
		}
	}
	return required
}

// applyChanges follows section 2.5, and returns the final states of the sets that the update changes.
func applyChanges(update *dnsmessage.Message, required *setTable) *setTable {
	changed := newSetTable()
	for _, record := range update.Authorities {
		set := getRecordSet(record.Header)
		if set.recordType == dnsmessage.TypeALL {
			delete(changed.byName, set.name) // so that later changes of the name follow this one
		}
		state, isNew := changed.getOrAddState(set)
		if initial := required.byName[set.name][set.recordType]; isNew && (changed.isNameAbsent(set.name) || required.isNameAbsent(set.name)) {
			state.isComplete = true
		} else if isNew && initial != nil {
			state.records, state.isComplete = maps.Clone(initial.records), initial.isComplete
		}
		switch class := record.Header.Class; {
		case class == dnsmessage.ClassANY:
			state.records, state.isComplete = map[string]bool{}, true
		case class == classNone:
			delete(state.records, formatRecord(record.Body))
		case set.recordType == dnsmessage.TypeCNAME: // it replaces the previous one
			state.records, state.isComplete = map[string]bool{formatRecord(record.Body): true}, true
		default:
			state.records[formatRecord(record.Body)] = true
		}
	}
	return changed
}

// interpretUpdate takes a nil response if there is none.
func interpretUpdate(update, response *dnsmessage.Message, request *protocol.Request) {
	required, zone := parsePrerequisites(update), formatName(update.Questions[0].Name)
	changes, sideEffects := listMutations(applyChanges(update, required), zone)
	request.Action = protocol.DeriveAction(changes)
	if len(changes) == 0 {
		request.Action = protocol.ActionQuery
	}
	switch {
	case response == nil || response.RCode == dnsmessage.RCodeServerFailure: // also after a timeout of a forwarded update
		request.Outcome = protocol.OutcomeUnknown
	case response.RCode != dnsmessage.RCodeSuccess:
		request.Outcome, request.Operations = protocol.OutcomeFailed, listRefusals(required, response.RCode)
		return
	default:
		for _, state := range required.ordered {
			request.Operations = append(request.Operations, state.newOperation(protocol.KindRead, state.getValue()))
		}
	}
	request.Operations, request.PossibleOperations = append(request.Operations, changes...), sideEffects
}

// listMutations also returns the possible changes of the answers for other sets.
func listMutations(changed *setTable, zone string) (changes, sideEffects []protocol.Operation) {
	addSideEffect := func(set recordSet) {
		effect := set.newOperation(protocol.KindWrite, protocol.Value{})
		effect.IsUncertain, effect.IsIndirect = true, true
		sideEffects = append(sideEffects, effect)
	}
	for _, state := range changed.ordered {
		change := state.newOperation(protocol.KindWrite, state.getValue())
		if change.Value.State == protocol.StateAbsent {
			change.Kind = protocol.KindDelete
		}
		change.IsRelative = !state.isComplete // the other records stay
		switch kind := state.recordType; {
		case state.name == zone && (kind == dnsmessage.TypeALL || kind == dnsmessage.TypeSOA || kind == dnsmessage.TypeNS):
			change.IsUncertain, change.Value = true, protocol.Value{} // the server keeps the SOA and an NS (section 3.4.2)
		case strings.HasPrefix(state.name, "*.") || kind == dnsmessage.TypeNS || kind == typeDNAME:
			addSideEffect(recordSet{"", dnsmessage.TypeALL})
		case kind == dnsmessage.TypeCNAME:
			// The server ignores an alias for a name that has other records.
			change.IsUncertain = change.Kind == protocol.KindWrite && !changed.isNameAbsent(state.name)
			addSideEffect(recordSet{state.name, dnsmessage.TypeALL})
		}
		changes = append(changes, change)
	}
	if len(changes) > 0 {
		addSideEffect(recordSet{zone, dnsmessage.TypeSOA}) // its serial number
	}
	return changes, sideEffects
}

// listRefusals returns a read of each prerequisite that can have caused code. The state is known only if there is one.
func listRefusals(required *setTable, code dnsmessage.RCode) (reads []protocol.Operation) {
	candidates := slices.DeleteFunc(slices.Clone(required.ordered), func(state *setState) bool { return state.getFailureCode() != code })
	for _, state := range candidates {
		read, expected := state.newOperation(protocol.KindRead, protocol.Value{}), state.getValue().State
		read.Rejection = protocol.RejectionCondition
		if expected == protocol.StateAbsent {
			read.Rejection = protocol.RejectionDuplicate
		}
		if len(candidates) == 1 && expected != protocol.StateKnown {
			read.Value = protocol.NewExistence(expected == protocol.StateAbsent)
		}
		reads = append(reads, read)
	}
	return reads
}

// formatUpdate lists the changes as nsupdate takes them.
func formatUpdate(update *dnsmessage.Message) string {
	var changes []string
	for _, record := range update.Authorities {
		words := []string{"delete", formatName(record.Header.Name), formatType(record.Header.Type), formatRecord(record.Body)}
		if record.Header.Class == dnsmessage.ClassINET {
			words[0] = "add"
		} else if record.Header.Type == dnsmessage.TypeALL {
			words = words[:2]
		}
		changes = append(changes, strings.TrimSpace(strings.Join(words, " ")))
	}
	return strings.TrimSpace("UPDATE " + strings.Join(changes, ", "))
}
