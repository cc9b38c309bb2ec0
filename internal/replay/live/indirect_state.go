package live

import (
	"context"
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
)

// This file handles the state of a Redis server on which a request depends although its operations do not show that.

// maxIndirectUseCount bounds the pairs of a request and a key that addIndirectUses adds, since each costs memory and a command.
const maxIndirectUseCount = 100_000

// addIndirectUses makes each script or SORT with unknown keys use all keys that earlier requests gave a time to live,
// except those that their next request found, and follows those keys through SWAPDB. It must precede listFinalExpirations.
func addIndirectUses(effects []*effect) {
	var expiring []keyName
	isListed, useCount := map[keyName]bool{}, 0
	addKey := func(name keyName) {
		if !isListed[name] {
			expiring, isListed[name] = append(expiring, name), true
		}
	}
	effects = sortByTime(slices.DeleteFunc(slices.Clone(effects), func(current *effect) bool { return current.login == nil }))
	markFoundKeys(effects)
	markUnknownDeadlines(effects)
	laterStates := map[keyName][]protocol.State{} // what the remaining requests found of each key
	for _, current := range effects {
		for _, use := range current.keyUses {
			laterStates[use.keyName] = append(laterStates[use.keyName], use.state)
		}
	}
	for _, current := range effects {
		for _, use := range current.keyUses {
			laterStates[use.keyName] = laterStates[use.keyName][1:]
		}
		if current.hasUnknownEffects && current.isFramed && current.hasReply && len(expiring) > 0 && useCount+len(expiring) <= maxIndirectUseCount {
			if redis.MayReadUndeclaredKeys(&current.Recorded) {
				for _, name := range expiring {
					if later := laterStates[name]; len(later) == 0 || later[0] != protocol.StateExists {
						current.keyUses = append(current.keyUses, keyUse{keyName: name})
					}
				}
				useCount, current.isOpaque = useCount+len(expiring), false
			}
			for _, swap := range redis.ListSwappedNamespaces(&current.Recorded) {
				for _, name := range expiring {
					if index := slices.Index(swap[:], name.namespace); index >= 0 {
						current.ExpiringKeys = append(current.ExpiringKeys, protocol.Expiration{Namespace: swap[1-index], Key: name.key})
						addKey(keyName{swap[1-index], name.key})
					}
				}
				useCount, current.isOpaque = useCount+len(expiring), false
			}
		}
		for _, key := range current.ExpiringKeys {
			// The declared keys of a script with unknown effects rarely have a time to live, and would exhaust the limit.
			if !current.hasUnknownEffects || current.usesExpiry {
				addKey(keyName{key.Namespace, key.Key})
			}
		}
	}
}

// markFoundKeys sets IsKeyFoundLater. It takes effects in the order of their sends.
func markFoundKeys(effects []*effect) {
	setters := map[keyName]*effect{}
	for _, current := range effects {
		for _, use := range current.keyUses {
			if setter := setters[use.keyName]; setter != nil && use.state == protocol.StateExists {
				setter.IsKeyFoundLater = true
			}
			if use.isMutation {
				delete(setters, use.keyName)
			}
		}
		for _, key := range current.ExpiringKeys {
			setters[keyName{key.Namespace, key.Key}] = current
		}
	}
}

// markUnknownDeadlines sets hidesChoice for each slow request that last gave a key its time to live, unless a later one
// found the key gone. The replay counts that time from the send, so it may delete a key that was left at the end.
// It takes effects in the order of their sends.
func markUnknownDeadlines(effects []*effect) {
	setters := map[keyName]*effect{}
	for _, current := range effects {
		for _, use := range current.keyUses {
			if use.state == protocol.StateAbsent && use.wide == nil {
				delete(setters, use.keyName)
			}
		}
		for _, key := range current.ExpiringKeys {
			if !current.hasUnknownEffects || current.usesExpiry {
				setters[keyName{key.Namespace, key.Key}] = current
			}
		}
	}
	for _, setter := range setters {
		setter.hidesChoice = setter.hidesChoice || setter.hasReply && setter.recordedDuration > deadlineTolerance
	}
}

// listOpenSubscriptions returns the subscriptions that no request of the connection has ended.
func (l *connectionLoader) listOpenSubscriptions() (open []protocol.Operation) {
	for _, current := range l.effects {
		for _, operation := range current.statement.footprints {
			if operation.Kind == protocol.KindSubscribe && current.login != nil {
				open = append(open, operation)
			} else if operation.Kind == protocol.KindUnsubscribe {
				open = slices.DeleteFunc(open, func(channel protocol.Operation) bool {
					return operation.IsWide() || getKeyName(&channel) == getKeyName(&operation)
				})
			}
		}
	}
	return open
}

// markCountsOfClosedSubscribers sets hidesChoice for each script that may write according to the result of a PUBLISH
// after a subscriber has closed its connection. In the scratch service that connection is still open.
func markCountsOfClosedSubscribers(ctx context.Context, resolver *traffic.Resolver, loaders []*connectionLoader) error {
	var scripts []*effect
	sockets := map[descriptor.ID]bool{}
	for _, loader := range loaders {
		for _, current := range loader.effects {
			if current.usesSubscriberCount && (current.hasUnknownEffects || slices.ContainsFunc(current.statement.footprints, isStoredChange)) {
				scripts = append(scripts, current)
			}
		}
		if id := loader.recorded.SocketID; loader.hasSubscription && id != (descriptor.ID{}) {
			sockets[id] = true
		}
	}
	if len(scripts) == 0 {
		return nil
	}
	releaseTimes, err := resolver.FindReleaseTimes(ctx, sockets)
	if err != nil {
		return err
	}
	for _, loader := range loaders {
		var closeTime time.Time
		if releaseTime := releaseTimes[loader.recorded.SocketID]; releaseTime == 0 {
			continue
		} else if releaseTime != math.MaxInt64 {
			closeTime = loader.getTime(releaseTime)
		}
		for _, channel := range loader.listOpenSubscriptions() {
			isPublish := func(operation protocol.Operation) bool {
				return operation.Kind == protocol.KindPublish && protocol.MayOverlap(&operation, &channel)
			}
			for _, script := range scripts {
				script.hidesChoice = script.hidesChoice ||
					closeTime.Before(script.getReplyTime()) && (script.hasUnknownEffects || slices.ContainsFunc(script.statement.footprints, isPublish))
			}
		}
	}
	return nil
}
