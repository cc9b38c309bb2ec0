package live

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// A key with a time to live disappears without a request. The replay deletes it before the first
// request that found it gone, or that was sent after its deadline; see protocol.Expiration. That
// request then acts as a write, so the reads that still found the key must precede it.

// expiryTolerance covers the rounding of deadlines and the difference between the clocks of two hosts.
const expiryTolerance = 20 * time.Millisecond

type keyName struct{ namespace, key string }

// keyUse is what one request found of one key, or of the keys of a wide footprint.
type keyUse struct {
	keyName
	wide       *protocol.Operation // nil for one key
	state      protocol.State
	isMutation bool
}

// addKeyUses keeps the first operation on each key, and notes the keys that may get a time to live.
func (e *effect) addKeyUses(request *protocol.Request) {
	for index := range request.Operations {
		operation := &request.Operations[index]
		use := keyUse{keyName: keyName{string(operation.Namespace), string(operation.Key)}, state: getFoundState(operation), isMutation: operation.Kind.IsMutation()}
		// RENAME moves the time to live of the key that it deletes.
		isRenamed := index > 0 && request.Operations[index-1].Kind == protocol.KindDelete && operation.Kind == protocol.KindWrite && operation.Value.State == protocol.StateExists
		if operation.IsWide() && request.Role == protocol.RoleContinuation { // its elements are not compared
			continue
		} else if operation.IsWide() {
			use.wide = new(operation.Clone())
		} else if use.isMutation && (operation.Expires || request.HasUnknownEffects || isRenamed) {
			e.ExpiringKeys = append(e.ExpiringKeys, protocol.Expiration{Namespace: use.namespace, Key: use.key})
		}
		if last := len(e.keyUses) - 1; last < 0 || e.keyUses[last].keyName != use.keyName || use.wide != nil || e.keyUses[last].wide != nil {
			e.keyUses = append(e.keyUses, use)
		}
	}
}

// getFoundState returns StateAbsent if the operation suggests that its key was gone, and StateExists if it shows otherwise.
func getFoundState(operation *protocol.Operation) protocol.State {
	found := operation.Previous
	switch {
	case operation.Kind == protocol.KindRead || operation.Kind == protocol.KindPop:
		found = operation.Value
	case operation.Kind == protocol.KindExpire && !operation.IsUncertain:
		return protocol.StateExists
	case operation.Kind == protocol.KindCounter && string(found.Bytes) == "0":
		return protocol.StateAbsent
	}
	return min(found.State, protocol.StateExists)
}

// addExpirations sets the Expirations of the effects of one route. It returns the order that they need.
func addExpirations(effects []*effect) (dependencies []*dependency) {
	type user struct {
		*effect
		state protocol.State
		time  time.Time
	}
	users := map[keyName][]user{}
	for _, current := range effects {
		for _, key := range current.ExpiringKeys {
			users[keyName{key.Namespace, key.Key}] = nil
		}
	}
	for _, current := range effects {
		for name, state := range findStates(current.keyUses, users) {
			added := user{current, state, current.SendTime}
			if state != protocol.StateExists {
				limit := current.SendTime
				if added.time = limit.Add(current.recordedDuration); state == protocol.StateAbsent {
					limit = added.time.Add(expiryTolerance)
				}
				current.Expirations = append(current.Expirations, protocol.Expiration{Namespace: name.namespace, Key: name.key, Limit: limit})
			}
			users[name] = append(users[name], added)
		}
		current.keyUses = nil
	}
	for _, ofKey := range users {
		slices.SortStableFunc(ofKey, func(first, second user) int { return first.time.Compare(second.time) })
		start := 0
		for index, later := range ofKey {
			if later.state != protocol.StateExists {
				for _, earlier := range ofKey[start:index] {
					dependencies = append(dependencies, &dependency{from: earlier.effect, to: later.effect, strength: strengthTieBreak})
				}
				start = index
			}
		}
	}
	slices.SortStableFunc(dependencies, func(first, second *dependency) int {
		return cmp.Or(first.to.SendTime.Compare(second.to.SendTime), first.from.SendTime.Compare(second.from.SendTime))
	})
	return dependencies
}

// findStates returns what uses found of each of the keys that they cover.
func findStates[T any](uses []keyUse, keys map[keyName]T) map[keyName]protocol.State {
	states := map[keyName]protocol.State{}
	for _, use := range uses {
		_, isExpiring := keys[use.keyName]
		if _, isKnown := states[use.keyName]; use.wide == nil && isExpiring && !isKnown {
			states[use.keyName] = use.state
		}
	}
	for _, use := range uses {
		if use.wide == nil {
			continue
		}
		for name := range keys {
			if _, isKnown := states[name]; !isKnown && protocol.MayOverlap(use.wide, &protocol.Operation{Namespace: []byte(name.namespace), Key: []byte(name.key)}) {
				states[name] = protocol.StateUnknown
			}
		}
	}
	return states
}
