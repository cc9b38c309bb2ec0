package live

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/redis"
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

// listFinalExpirations returns one effect for each login to a route. Its Expirations have the keys that may have
// expired by the last reply or notification, and its request shows the adapter how to address the service. It must precede addExpirations.
func listFinalExpirations(effects []*effect) (finals []*effect) {
	type session struct {
		route *route
		login redis.SessionSetup
	}
	type sessionKey struct {
		session
		keyName
	}
	var endTime time.Time
	foundTimes := map[keyName]time.Time{}
	for _, current := range effects {
		endTime = slices.MaxFunc([]time.Time{endTime, current.getReplyTime(), current.connection.route.notificationTime}, time.Time.Compare)
		for _, use := range current.keyUses {
			if use.state == protocol.StateExists && current.SendTime.After(foundTimes[use.keyName]) {
				foundTimes[use.keyName] = current.SendTime
			}
		}
	}
	bySession, isListed := map[session]*effect{}, map[sessionKey]bool{}
	for _, current := range effects {
		if len(current.ExpiringKeys) == 0 || current.connection.adapter == nil || current.login == nil && (!current.hasReply || current.isOpaque) {
			continue
		}
		owner, request := session{route: current.connection.route}, protocol.Recorded{Sent: current.Sent}
		if current.login != nil {
			owner.login, request.Sent = *current.login, []byte(redis.PingCommand)
		}
		if bySession[owner] == nil {
			bySession[owner] = &effect{Recorded: request, connection: current.connection, login: current.login, isMultiplexed: current.isMultiplexed, hasReply: true}
			finals = append(finals, bySession[owner])
		}
		for _, key := range current.ExpiringKeys {
			if name := (sessionKey{owner, keyName{key.Namespace, key.Key}}); !isListed[name] {
				const maxLeaseDelay = time.Second // etcd revokes an ended lease at its next check
				key.Limit, key.FoundTime, isListed[name] = endTime.Add(time.Millisecond), foundTimes[name.keyName].Add(-maxLeaseDelay), true
				bySession[owner].Expirations = append(bySession[owner].Expirations, key)
			}
		}
	}
	return finals
}

// applyFinalExpirations does nothing after a failure.
func (s *StandIn) applyFinalExpirations() {
	for _, final := range s.finalExpirations {
		if s.lifetime.Err() != nil {
			return
		}
		s.endPause(final.connection.route)
		if err := s.deleteExpiredKeys(final); err != nil && !slices.ContainsFunc(final.connection.route.effects, isForwardedShutdown) {
			s.recordFailure(err)
		}
	}
}

func isForwardedShutdown(current *effect) bool {
	return current.login != nil && !current.hasReply && !current.isWithheld() && redis.IsShutdown(current.Sent)
}

func isAcceptedPause(current *effect) bool {
	return current.login != nil && bytes.HasPrefix(current.Reply, []byte("+")) && redis.IsPause(current.Sent)
}

// endPause sends CLIENT UNPAUSE with the login of the last recorded pause of target, since other logins may lack the permission.
func (s *StandIn) endPause(target *route) {
	for _, current := range slices.Backward(target.effects) {
		if isAcceptedPause(current) {
			connection := &scratchConnection{route: target, protocol: current.connection.protocol}
			if connection.openSocket(s.lifetime) == nil { // if the pause remains, the deletions report the error
				_ = connection.exchangeRequests(s.lifetime, nil, current, append(current.login.ListCommands(), []byte(redis.UnpauseCommand)), s.options.ReplyTimeout)
			}
			connection.closeSocket()
			return
		}
	}
}

// deleteExpiredKeys takes a result of listFinalExpirations, and sends what the adapter puts before its request.
func (s *StandIn) deleteExpiredKeys(final *effect) (err error) {
	const maxBatchSize = 1000
	connection := &scratchConnection{route: final.connection.route, protocol: final.connection.protocol}
	defer connection.closeSocket()
	for batch := range slices.Chunk(final.Expirations, maxBatchSize) {
		recorded := final.Recorded
		recorded.Expirations = batch
		requests, comparedIndex := final.connection.adapter.AdaptRequest(&recorded)
		if comparedIndex == 0 {
			continue
		}
		var transport *http.Transport
		if requests = requests[:comparedIndex]; final.isMultiplexed {
			transport = connection.route.getHTTP2Transport(s.lifetime)
		}
		if connection.socket == nil && transport == nil {
			if err = connection.openSocket(s.lifetime); err == nil && final.login != nil {
				login := final.login.ListCommands()
				if slices.ContainsFunc(connection.route.effects, isAcceptedPause) { // the pause would block the deletions
					login = append(login, []byte(redis.UnpauseCommand))
				}
				login = append(login, []byte(redis.PingCommand))
				if err = connection.exchangeRequests(s.lifetime, nil, final, login, s.options.ReplyTimeout); err == nil &&
					bytes.HasPrefix(connection.replies[len(login)-1].content, []byte("-NOAUTH")) { // the run has changed the password
					s.markUndeletedKeys(connection.route)
					return nil
				}
			}
		}
		if err == nil {
			err = connection.exchangeRequests(s.lifetime, transport, final, requests, s.options.ReplyTimeout)
		}
		if err == nil && final.login != nil {
			err = connection.retryExpiryCall(s.lifetime, requests, s.options.ReplyTimeout)
		}
		if err != nil {
			return fmt.Errorf("delete the expired keys from the scratch service for %q: %w", connection.route.component.Name, err)
		}
	}
	return nil
}

// markUndeletedKeys makes the last request that gave a key of target a time to live leave the state undecided.
func (s *StandIn) markUndeletedKeys(target *route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range slices.Backward(target.effects) {
		if len(current.ExpiringKeys) > 0 && current.isComplete && !current.isWithheld() {
			current.hidesChoice = true
			return
		}
	}
}

// exchangeExpiryCalls is exchangeRequests for Redis, whose adapter puts scripts around the request. A named user may lack the permission for those.
func (c *scratchConnection) exchangeExpiryCalls(ctx context.Context, current *effect, requests [][]byte, timeout time.Duration) error {
	parts := [][][]byte{requests}
	if len(current.Expirations) > 0 && len(requests) > 1 && current.login.HasNamedUser() {
		parts = [][][]byte{requests[:1], requests[1:]}
	}
	var replies []scratchReply
	for _, part := range parts {
		if err := c.exchangeRequests(ctx, nil, current, part, timeout); err != nil {
			return err
		}
		if err := c.retryExpiryCall(ctx, part, timeout); err != nil {
			return err
		}
		replies = append(replies, c.replies[:len(part)]...)
	}
	c.replies = replies
	return nil
}

// retryExpiryCall repeats the last of the exchanged requests as the default user, if it is a script of the adapter that Redis has refused.
func (c *scratchConnection) retryExpiryCall(ctx context.Context, requests [][]byte, timeout time.Duration) error {
	last := len(requests) - 1
	if !redis.IsRefusedExpiryCall(requests[last], c.replies[last].content) {
		return nil
	}
	session := &scratchConnection{route: c.route, protocol: c.protocol}
	defer session.closeSocket()
	if err := session.openSocket(ctx); err != nil {
		return err
	}
	// A server may close a connection that sends a long request before its login.
	if session.exchangeRequests(ctx, nil, &effect{hasReply: true}, requests[last:], timeout) != nil || redis.IsRefusedExpiryCall(requests[last], session.replies[0].content) {
		c.route.hasRefusedExpiry.Store(true)
	}
	return nil
}
