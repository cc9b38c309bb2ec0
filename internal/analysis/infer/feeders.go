package infer

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"reprise/internal/analysis/protocol"
)

// One component feeds another if it passes requests on to it, as a device that keeps its settings
// in a database does. The evidence is a value that changed without a write, just after the feeder received it.

// PrepareChanges keeps the earliest changes to each value, after every call of ReviewKey. It reports whether there are any.
func (s *Survey) PrepareChanges() bool {
	for value, changes := range s.changes {
		slices.SortFunc(changes, func(first, second *change) int {
			return cmp.Or(cmp.Compare(first.End, second.End), cmp.Compare(first.Start, second.Start),
				cmp.Compare(first.address.ComponentID, second.address.ComponentID))
		})
		s.changes[value] = changes[:min(len(changes), maxScanCount)]
	}
	return len(s.changes) > 0
}

// MatchWrite takes a mutation, an opaque request or a token that was sent, after PrepareChanges.
func (s *Survey) MatchWrite(write *Operation) {
	if !write.sendsValue() {
		return
	}
	feeder := s.context.getAddress(write)
	for _, value := range [...]Digest{write.Installed, Digest(write.Key)} {
		for _, found := range s.changes[value] {
			isOtherKind := feeder.ComponentID != found.address.ComponentID && feeder.Protocol != found.address.Protocol
			if isOtherKind && write.Start <= found.End && write.End+maxReplicationLag >= found.Start {
				s.mutex.Lock()
				if !slices.Contains(found.feeders, feeder.ComponentID) {
					found.feeders = append(found.feeders, feeder.ComponentID)
				}
				s.mutex.Unlock()
			}
		}
	}
}

// ListFedComponents returns, for each feeder, the components that it feeds. One long value is evidence enough.
// Short ones and numbers match by chance, so they must explain most changes of the component.
func (s *Survey) ListFedComponents() map[uint64][]uint64 {
	changeCounts, explainedCounts, hasToken := map[uint64]int{}, map[[2]uint64]int{}, map[[2]uint64]bool{}
	for changes := range maps.Values(s.changes) {
		for _, found := range changes {
			changeCounts[found.address.ComponentID]++
			for _, feeder := range found.feeders {
				pair := [2]uint64{feeder, found.address.ComponentID}
				explainedCounts[pair], hasToken[pair] = explainedCounts[pair]+1, hasToken[pair] || found.isToken
			}
		}
	}
	fed, isFed := map[uint64][]uint64{}, map[uint64]bool{}
	for pair, count := range explainedCounts {
		if hasToken[pair] || 2*count > changeCounts[pair[1]] {
			fed[pair[0]], isFed[pair[1]] = append(fed[pair[0]], pair[1]), true
		}
	}
	for _, address := range s.context.Addresses {
		address.isFed = isFed[address.ComponentID]
	}
	s.fed = fed
	return fed
}

// hashSettingName returns the hashCommandKey of the field, or else of the last part of the key.
func hashSettingName(footprint *protocol.Operation) uint64 {
	if len(footprint.Field) > 0 {
		return hashCommandKey(footprint.Field)
	}
	return hashCommandKey(footprint.Key[bytes.LastIndexAny(footprint.Key, ":/=")+1:])
}

// relayCommands turns a feeder's command into an operation on the key that it names, as `set mtu 9000` names
// device:mtu. That needs one key with that name, and a read of it that returned a value of such a command.
func (o *Orderer) relayCommands(operations []Operation) {
	isCommand := func(operation Operation) bool { return operation.IsOpaque() && operation.Field != 0 }
	if !slices.ContainsFunc(operations, isCommand) {
		return
	}
	type observation struct {
		name  uint64
		value Digest
	}
	names, targets, isObserved := map[uint64]uint64{}, map[uint64][]Operation{}, map[observation]bool{}
	for index := range operations {
		if operation := &operations[index]; !operation.hasFlag(flagWide) {
			if names[operation.Key+operation.Field] == 0 {
				name := hashSettingName(o.context.getFootprint(operation))
				names[operation.Key+operation.Field], targets[name] = name, append(targets[name], *operation)
			}
			isObserved[observation{names[operation.Key+operation.Field], operation.Observed}] = true
		}
	}
	isRelayed := map[[2]uint64]bool{} // by the address of the feeder and the name
	for _, command := range operations {
		if isCommand(command) && len(targets[command.Field]) == 1 && command.Installed.isContent() &&
			isObserved[observation{command.Field, command.Installed}] {
			isRelayed[[2]uint64{uint64(command.Address), command.Field}] = true
		}
	}
	for index := range operations {
		switch command := &operations[index]; {
		case !isCommand(*command):
		case isRelayed[[2]uint64{uint64(command.Address), command.Field}]:
			target := &targets[command.Field][0]
			if Digest(command.getOperand(operandSuggestedValue)) == digestAbsent {
				command.Kind, command.Installed = protocol.KindRead, digestUnknown // the reply may decorate the value
			}
			command.Key, command.Field, command.Address, command.attributes = target.Key, target.Field, target.Address,
				attributes{flags: flagRelayed}
		default:
			command.Field, command.Installed = 0, digestUnknown
		}
	}
}
