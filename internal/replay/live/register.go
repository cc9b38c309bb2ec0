package live

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode"

	"reprise/internal/analysis/protocol"
)

// A register is a key or a field whose whole history is in the recording. Its values show whether an order of the
// requests can give the recorded replies, before any is forwarded; see repair.go.

// registerAccess is what one request found in a register, and what it left there if isWrite.
type registerAccess struct {
	*effect
	name        keyName
	field       []byte
	found, left protocol.Value
	isWrite     bool
	// zeroMayBeAbsent marks a counter, which reports 0 for an absent key.
	zeroMayBeAbsent bool
	// mayRepeatValue marks a write of a field that may only be one that the reply shows beside those that the request set.
	mayRepeatValue bool
}

// applyTo returns the value after the access, and whether the access can find current.
func (a *registerAccess) applyTo(current protocol.Value) (next protocol.Value, isPossible bool) {
	found := a.found
	if a.zeroMayBeAbsent && string(found.Bytes) == "0" && current.State != protocol.StateKnown {
		found = protocol.Value{}
	}
	switch {
	case found.State == protocol.StateUnknown, current.State == protocol.StateUnknown:
	case (found.State == protocol.StateAbsent) != (current.State == protocol.StateAbsent),
		found.State == protocol.StateKnown && current.State == protocol.StateKnown && !bytes.Equal(found.Bytes, current.Bytes):
		return current, false
	}
	if a.isWrite {
		return a.left, true
	}
	if found.State > current.State {
		return found, true
	}
	return current, true
}

func newRegisterAccess(owner *effect, operation *protocol.Operation) registerAccess {
	access := registerAccess{effect: owner, name: getKeyName(operation), field: operation.Field, found: operation.Previous, isWrite: operation.Kind.IsMutation(), zeroMayBeAbsent: operation.Kind == protocol.KindCounter}
	access.mayRepeatValue = access.isWrite && len(operation.Field) > 0 && owner.isHTTP()
	switch kind := operation.Kind; {
	case kind == protocol.KindRead:
		access.found = operation.Value
	case operation.IsUncertain:
		access.found = protocol.Value{}
	case kind == protocol.KindDelete:
		access.left = protocol.NewExistence(false)
	case kind == protocol.KindWrite, kind == protocol.KindCounter, kind == protocol.KindCompareAndSet, kind == protocol.KindLock:
		access.left = operation.Value
	}
	return access
}

// listRegisters takes the effects by connection. It leaves out a key that expires or lies in a range that was
// deleted. Writes that only may have happened are ignored: if one did, no order fits, and none is imposed.
func listRegisters(effects []*effect) (registers [][]registerAccess) {
	byKey, isExcluded, wideWrites := map[keyName]map[string][]registerAccess{}, map[keyName]bool{}, map[string]*protocol.Operation{}
	reportsCreations := hasCreatingPut(effects)
	for effectIndex, current := range effects {
		if current.mayBeStale {
			continue
		}
		for index := range current.statement.footprints {
			operation := &current.statement.footprints[index]
			name := keyName{string(operation.Namespace), string(operation.Key)}
			if operation.IsWide() {
				if operation.Kind.IsMutation() && !operation.IsUncertain {
					wideWrites[operation.FormatTarget()] = operation
				}
				continue
			}
			isExcluded[name] = isExcluded[name] || operation.Expires || operation.Revision != 0 || operation.Kind == protocol.KindDeliver || !current.hasReply
			if byKey[name] == nil {
				byKey[name] = map[string][]registerAccess{}
			}
			access := newRegisterAccess(current, operation)
			if effectIndex > 0 && access.isWrite && access.left.State == protocol.StateExists {
				access.left = findMovedValue(effects[effectIndex-1], current)
			}
			if access.isWrite && access.found.State == protocol.StateUnknown && len(current.writes) > 0 && bytes.Equal(current.writes[0].Key, operation.Key) {
				access.found = current.getReplacedValue(reportsCreations)
			}
			byKey[name][string(operation.Field)] = append(byKey[name][string(operation.Field)], access)
		}
	}
	undecoded := indexUndecodedRequests(effects)
	for _, name := range slices.SortedFunc(maps.Keys(byKey), func(first, second keyName) int {
		return cmp.Or(cmp.Compare(first.namespace, second.namespace), cmp.Compare(first.key, second.key))
	}) {
		fields, key := byKey[name], &protocol.Operation{Namespace: []byte(name.namespace), Key: []byte(name.key)}
		for _, write := range wideWrites {
			isExcluded[name] = isExcluded[name] || protocol.MayOverlap(write, key)
		}
		// Each field gets a copy of the accesses to the whole key.
		const maxCopyCount, copiesPerAccess = 1 << 16, 32
		if isExcluded[name] || len(fields)*len(fields[""]) > maxCopyCount+copiesPerAccess*(len(fields)+len(fields[""])) {
			continue
		}
		for _, field := range slices.Sorted(maps.Keys(fields)) {
			if accesses := fields[field]; field != "" {
				registers = append(registers, addKeyAccesses(accesses, fields[""]))
			} else if len(fields) == 1 {
				registers = append(registers, addUndecodedAccesses(accesses, name.key, undecoded))
			}
		}
	}
	return registers
}

// addKeyAccesses adds to the accesses of a field what the requests that do not name it did to the whole key.
func addKeyAccesses(ofField, ofKey []registerAccess) []registerAccess {
	isListed := map[*effect]bool{}
	for _, access := range ofField {
		isListed[access.effect] = true
	}
	keepAbsence := func(value protocol.Value) protocol.Value {
		if value.State == protocol.StateAbsent {
			return value
		}
		return protocol.Value{}
	}
	for _, access := range ofKey {
		if access.left = keepAbsence(access.left); !access.isWrite || !access.isHTTP() { // a hash exists without some of its fields
			access.found = keepAbsence(access.found)
		}
		if !isListed[access.effect] && (access.isWrite || access.found.State == protocol.StateAbsent) {
			ofField = append(ofField, access)
		}
	}
	return ofField
}

// findMovedValue returns the value that rename moves, if the previous request of its connection has written it.
func findMovedValue(staging, rename *effect) protocol.Value {
	if staging.connection == rename.connection && len(staging.writes) == 1 && len(rename.writes) == 2 && rename.writes[0].Kind == protocol.KindDelete &&
		staging.writes[0].Kind == protocol.KindWrite && bytes.Equal(staging.writes[0].Key, rename.writes[0].Key) {
		return staging.writes[0].Value
	}
	return protocol.NewExistence(true)
}

func splitWords(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-_.", character)
	})
}

// indexUndecodedRequests returns accesses by the word that may name their register. A request is taken
// both to write its last word to the word before, and to read the last word of its reply from its own last word.
func indexUndecodedRequests(effects []*effect) map[string][]registerAccess {
	const maxRequestSize = 1 << 10
	byWord := map[string][]registerAccess{}
	for _, current := range effects {
		if !current.isOpaque || !current.hasReply || len(current.Sent)+len(current.Reply) > maxRequestSize {
			continue
		}
		sent, reply := splitWords(string(current.Sent)), splitWords(string(current.Reply))
		if last := len(sent) - 1; last > 0 && len(reply) > 0 {
			byWord[sent[last-1]] = append(byWord[sent[last-1]], registerAccess{effect: current, left: protocol.NewValue([]byte(sent[last])), isWrite: true})
			byWord[sent[last]] = append(byWord[sent[last]], registerAccess{effect: current, found: protocol.NewValue([]byte(reply[len(reply)-1]))})
		}
	}
	return byWord
}

// addUndecodedAccesses adds the requests to another component, such as a device, that name a register.
// It does so only if a value was read through one component that was written through the other.
func addUndecodedAccesses(accesses []registerAccess, name string, undecoded map[string][]registerAccess) []registerAccess {
	words := splitWords(name)
	if len(words) == 0 || len(undecoded[words[len(words)-1]]) == 0 {
		return accesses
	}
	further, hasSource := undecoded[words[len(words)-1]], map[string]bool{}
	isDecoded := map[string]bool{}
	for index, access := range slices.Concat(accesses, further) {
		if value := string(access.left.Bytes); access.left.State == protocol.StateKnown {
			hasSource[value], isDecoded[value] = true, isDecoded[value] || index < len(accesses)
		}
	}
	var isUsed bool
	for _, access := range slices.Concat(accesses, further) {
		isUsed = isUsed || access.found.State == protocol.StateKnown && hasSource[string(access.found.Bytes)] && isDecoded[string(access.found.Bytes)] == access.isOpaque
	}
	if !isUsed {
		return accesses
	}
	for _, access := range further {
		if !access.isWrite && !hasSource[string(access.found.Bytes)] { // how the component words an absent value is unknown
			access.found = protocol.NewExistence(false)
		}
		accesses = append(accesses, access)
	}
	return accesses
}
