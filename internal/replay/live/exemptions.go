package live

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/http1"
)

// One server that gets whole requests cannot repeat the lag of a replica, or the instant at which a WATCH took effect.
// Such a result is exempt from the comparison only if a recorded request explains it.

// mutation is an operation by which a request may have changed its service.
type mutation struct {
	*effect
	operation *protocol.Operation
}

// mutationIndex has the mutations of all routes, since a cache and its origin are two. Each list is in the order of their sends.
type mutationIndex struct {
	byKey       map[keyName][]mutation
	byNamespace map[string][]mutation
	// wide has those that may cover several keys.
	wide []mutation
	// startTime is that of the first request.
	startTime time.Time
}

func indexMutations(effects []*effect) *mutationIndex {
	index := &mutationIndex{byKey: map[keyName][]mutation{}, byNamespace: map[string][]mutation{}}
	unknownWrite := &protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true}
	for position, current := range sortByTime(effects) {
		if position == 0 {
			index.startTime = current.SendTime
		}
		if current.hasUnknownEffects {
			index.wide = append(index.wide, mutation{current, unknownWrite})
		}
		for operationIndex := range current.statement.footprints {
			switch operation := &current.statement.footprints[operationIndex]; {
			case !operation.Kind.IsMutation() && !operation.AbortsWatchers:
			case operation.IsWide():
				index.wide = append(index.wide, mutation{current, operation})
			default:
				name := getKeyName(operation)
				index.byKey[name] = append(index.byKey[name], mutation{current, operation})
				index.byNamespace[name.namespace] = append(index.byNamespace[name.namespace], mutation{current, operation})
			}
		}
	}
	return index
}

func getKeyName(operation *protocol.Operation) keyName {
	return keyName{string(operation.Namespace), string(operation.Key)}
}

// hasMutation reports whether isMatch accepts a mutation of any field of footprint that was sent by limit.
func (x *mutationIndex) hasMutation(footprint protocol.Operation, limit time.Time, isMatch func(mutation) bool) bool {
	lists := [][]mutation{x.byKey[getKeyName(&footprint)], x.wide}
	if footprint.Field = nil; footprint.IsWide() || footprint.KeyColumns != "" {
		lists = append(lists, x.byNamespace[string(footprint.Namespace)])
	}
	for _, candidates := range lists {
		for _, candidate := range candidates {
			if candidate.SendTime.After(limit) {
				break
			}
			if protocol.MayOverlap(candidate.operation, &footprint) && isMatch(candidate) {
				return true
			}
		}
	}
	return false
}

// getLatestTime returns when the request had certainly taken effect, by the clock of any host.
func (e *effect) getLatestTime() time.Time { return e.getReplyTime().Add(expiryTolerance) }

// explainsLag reports whether a cache or a replica can have given reader its reply, where the scratch service's has the operations actual.
func (x *mutationIndex) explainsLag(reader *effect, actual []protocol.Operation) bool {
	if exchange, _ := http1.ParseExchange(reader.Sent, reader.Reply); exchange.Response != nil {
		if age, _ := strconv.ParseInt(exchange.Response.Header.Get("Age"), 10, 32); age > 0 && reader.SendTime.Sub(x.startTime) < time.Duration(age+1)*time.Second {
			return true // the copy is older than the state that the scratch service started with
		}
	}
	isWritten := func(read protocol.Operation) bool {
		return x.hasMutation(read, reader.getLatestTime(), func(write mutation) bool { return write.operation.Kind.IsMutation() })
	}
	actualValues := map[cell]protocol.Value{}
	for index := range actual {
		actualValues[getCell(&actual[index])] = actual[index].Value
	}
	return slices.ContainsFunc(reader.statement.footprints, isWritten) && !slices.ContainsFunc(reader.statement.footprints, func(read protocol.Operation) bool {
		_, isConsistent := (&registerAccess{found: read.Value}).applyTo(actualValues[getCell(&read)])
		return !isConsistent && !isWritten(read)
	})
}

// getEndTime returns when write had certainly been answered, by the clock of other.
func (s *StandIn) getEndTime(write, other *effect) time.Time {
	if s.hasSameClock(write, other) {
		return write.getReplyTime()
	}
	return write.getLatestTime()
}

// explainsFurtherStreams reports whether the reply to a blocked XREAD differs only in entries of further streams, which the
// transaction that woke it has added. The server answers with the first stream that it has changed, and the forwarded read does not block.
func (x *mutationIndex) explainsFurtherStreams(reader *effect) bool {
	const headerSize = len("*1\r\n")
	deliveries := slices.DeleteFunc(slices.Clone(reader.statement.footprints), func(operation protocol.Operation) bool { return operation.Kind != protocol.KindDeliver })
	if !reader.connection.protocol.Traits.HasAny(protocol.TraitSessions) || !reader.isBlocking || len(deliveries) == 0 || !bytes.HasPrefix(reader.Reply[1:], []byte("1\r\n")) ||
		slices.ContainsFunc(reader.statement.footprints, func(operation protocol.Operation) bool { return operation.Kind == protocol.KindWrite }) ||
		!slices.ContainsFunc(reader.connection.replies, func(actual scratchReply) bool { return bytes.Contains(actual.content, reader.Reply[headerSize:]) }) {
		return false
	}
	hasAdded := func(writer *effect, entry protocol.Operation) bool {
		return bytes.Contains(writer.Reply, fmt.Appendf(nil, "\r\n%s\r\n", entry.Value.Bytes)) &&
			slices.ContainsFunc(writer.statement.footprints, func(write protocol.Operation) bool {
				return write.Kind.IsMutation() && bytes.Equal(write.Key, entry.Key)
			})
	}
	further := slices.DeleteFunc(slices.Clone(reader.connection.comparedOperations), func(actual protocol.Operation) bool {
		return actual.Kind != protocol.KindDeliver || bytes.Equal(actual.Key, deliveries[0].Key)
	})
	stream := protocol.Operation{Namespace: reader.statement.footprints[0].Namespace, Key: deliveries[0].Key}
	return len(further) > 0 && x.hasMutation(stream, reader.getLatestTime(), func(write mutation) bool {
		return write.getLatestTime().After(reader.SendTime) && hasAdded(write.effect, deliveries[0]) &&
			!slices.ContainsFunc(further, func(entry protocol.Operation) bool { return !hasAdded(write.effect, entry) })
	})
}

// explainsSubscribers reports whether the recording has as many subscriptions as each publish among the operations actual has reached.
func (x *mutationIndex) explainsSubscribers(publisher *effect, actual []protocol.Operation) bool {
	recorded := publisher.statement.footprints
	for index, publish := range actual[:min(len(actual), len(recorded))] {
		if publish.Kind != protocol.KindPublish || publish.Length <= recorded[index].Length {
			continue
		}
		subscriptionCount := int64(0)
		if !x.hasMutation(publish, publisher.getLatestTime(), func(candidate mutation) bool {
			if candidate.operation.Kind != protocol.KindSubscribe {
				return false
			}
			subscriptionCount++
			return subscriptionCount >= publish.Length || candidate.operation.IsWide() // one request can have several patterns that match
		}) {
			return false
		}
	}
	return true
}

// watch is a protocol.Watch on the common clock.
type watch struct {
	key                 protocol.Operation
	sendTime, replyTime time.Time
	// wasPresent means that the connection found the key while it watched it.
	wasPresent bool
}

// explainsAbort reports whether a watched key of a failed transaction may have changed or expired while it was watched.
func (x *mutationIndex) explainsAbort(transaction *effect) bool {
	return slices.ContainsFunc(transaction.watches, func(watched watch) bool {
		return x.hasMutation(watched.key, transaction.getLatestTime(), func(candidate mutation) bool {
			return !candidate.hasReply || candidate.operation.Expires || len(candidate.ExpiringKeys) > 0 || !candidate.getLatestTime().Before(watched.sendTime)
		})
	})
}

// hasInitialExpiry reports whether a watched key has a time to live from before the recording. In the scratch service
// it then still has one, or it has expired since the connection read it.
func (s *StandIn) hasInitialExpiry(transaction *effect) bool {
	return slices.ContainsFunc(transaction.watches, func(watched watch) bool {
		hasReply := func(reply string) bool {
			query := protocol.Recorded{Sent: fmt.Appendf(nil, "*2\r\n$4\r\nPTTL\r\n$%d\r\n%s\r\n", len(watched.key.Key), watched.key.Key), Reply: []byte(reply)}
			return transaction.connection.forwardRequest(s.lifetime, &effect{Recorded: query, hasReply: true}, s.options.ReplyTimeout) == nil
		}
		return hasReply(":1\r\n") || watched.wasPresent && hasReply(":-2\r\n") // any two times to live are equivalent
	})
}

// abortsWatchers reports whether the mutation has certainly changed its key. Adding a member that a set has does not.
func (m mutation) abortsWatchers() bool {
	switch operation := m.operation; {
	case !m.hasReply || operation.IsUncertain || !operation.Kind.IsMutation():
		return false
	case operation.Kind == protocol.KindDelete:
		return operation.Previous.State >= protocol.StateExists
	case len(operation.Field) > 0:
		return operation.Kind == protocol.KindCounter || operation.Previous.State == protocol.StateAbsent
	default:
		return operation.Value.State == protocol.StateKnown
	}
}

// orderWatchers puts each successful transaction before the overlapping writes that would have aborted it.
func (s *StandIn) orderWatchers(effects []*effect) (dependencies []*dependency) {
	for _, transaction := range effects {
		for _, watched := range transaction.watches {
			writes := s.mutations.byKey[getKeyName(&watched.key)]
			start, _ := slices.BinarySearchFunc(writes, watched.replyTime, func(write mutation, limit time.Time) int { return write.SendTime.Compare(limit) })
			for _, write := range writes[start:] {
				if transaction.statement.isFailed || write.SendTime.After(transaction.getReplyTime()) {
					break
				}
				followsWatch := s.hasSameClock(write.effect, transaction) || write.SendTime.Sub(watched.replyTime) > expiryTolerance
				if followsWatch && write.connection != transaction.connection && write.connection.route == transaction.connection.route && write.overlapsEffect(transaction) && write.abortsWatchers() {
					transaction.abortingWrites = append(transaction.abortingWrites, write.effect)
					dependencies = append(dependencies, &dependency{from: transaction, to: write.effect, strength: strengthClock})
				}
			}
		}
	}
	return dependencies
}

// checkWatches returns a *mismatchError if a transaction that is forwarded now would not have its recorded outcome.
func (s *StandIn) checkWatches(transaction *effect) error {
	if len(transaction.watches) == 0 {
		return nil
	}
	if transaction.statement.isFailed && !s.mutations.explainsAbort(transaction) && !s.hasInitialExpiry(transaction) {
		return &mismatchError{actual: "the transaction would succeed, since no recorded request changes a watched key"}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(transaction.abortingWrites, func(write *effect) bool { return write.isComplete }) {
		return &mismatchError{actual: "the transaction would fail, since a watched key has changed"}
	}
	return nil
}
