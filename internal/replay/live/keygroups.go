package live

import (
	"bytes"
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/redis"
)

// keyRequest is a request that uses keys of a Redis server.
type keyRequest struct {
	*effect
	redis.Scope
	setup redis.SessionSetup
}

// keyGroup holds the requests that share keys, directly or through other requests.
type keyGroup struct {
	keys     []redis.Key
	requests []*keyRequest
}

// listKeyGroups takes the effects of one scratch server, by connection. It returns the groups that have an unknown write and that a snapshot can undo.
func listKeyGroups(effects []*effect) (groups []*keyGroup) {
	if !slices.ContainsFunc(effects, func(current *effect) bool { return current.unknown != nil }) ||
		slices.ContainsFunc(effects, func(current *effect) bool {
			return !current.isRedis() || current.hasUnknownEffects && !hasKnownScope(current)
		}) {
		return nil
	}
	requests := listKeyRequests(effects)
	usesAllKeys := slices.ContainsFunc(requests, func(request *keyRequest) bool { return request.UsesAllKeys })
	parents := map[redis.Key]redis.Key{}
	findRoot := func(key redis.Key) redis.Key {
		for parent, exists := parents[key]; exists; parent, exists = parents[key] {
			if grandparent, exists := parents[parent]; exists {
				parents[key] = grandparent
			}
			key = parent
		}
		return key
	}
	pipelineKeys := map[*scratchConnection][]redis.Key{} // the unknown writes of a connection depend on each other
	for _, request := range requests {
		keys := request.Keys
		if request.unknown != nil {
			keys, pipelineKeys[request.connection] = slices.Concat(pipelineKeys[request.connection], keys), keys
		}
		for _, key := range keys {
			if root, other := findRoot(keys[0]), findRoot(key); root != other {
				parents[other] = root
			}
		}
	}
	byRoot, isListed := map[redis.Key]*keyGroup{}, map[redis.Key]bool{}
	for _, request := range requests {
		var root redis.Key
		if !usesAllKeys {
			root = findRoot(request.Keys[0])
		}
		if byRoot[root] == nil {
			byRoot[root] = &keyGroup{}
			groups = append(groups, byRoot[root])
		}
		group := byRoot[root]
		group.requests = append(group.requests, request)
		for _, key := range request.Keys {
			if !isListed[key] {
				group.keys, isListed[key] = append(group.keys, key), true
			}
		}
	}
	return slices.DeleteFunc(groups, func(group *keyGroup) bool {
		return !slices.ContainsFunc(group.requests, func(request *keyRequest) bool { return request.unknown != nil }) ||
			slices.ContainsFunc(group.requests, func(request *keyRequest) bool {
				return request.IsIrreversible || request.mayBeStale || request.hasReply == (request.unknown != nil)
			})
	})
}

func hasKnownScope(request *effect) bool {
	scope := redis.GetScope(&request.Recorded, 0)
	return !scope.IsIrreversible && len(scope.Keys) > 0
}

// dependsOnFlushedKeys reports whether a reply or the final state may depend on the flush of keys outside g.keys.
func (g *keyGroup) dependsOnFlushedKeys() bool {
	readsAllKeys := slices.ContainsFunc(g.requests, func(request *keyRequest) bool { return request.UsesAllKeys && !request.FlushesDatabase })
	return slices.ContainsFunc(g.requests, func(request *keyRequest) bool {
		return request.FlushesDatabase && (readsAllKeys || request.unknown != nil)
	})
}

func listKeyRequests(effects []*effect) (requests []*keyRequest) {
	setups := map[*scratchConnection]redis.SessionSetup{}
	for _, current := range effects {
		setup := setups[current.connection]
		setup.AddRequest(&current.Recorded)
		request := &keyRequest{current, redis.GetScope(&current.Recorded, setup.Database), setup}
		if setups[current.connection] = setup; request.IsIrreversible { // only the decoder knows the keys of a script
			for _, operation := range current.statement.footprints {
				request.Keys = append(request.Keys, redis.Key{Database: redis.ParseDatabase(string(operation.Namespace)), Name: string(operation.Key)})
				request.UsesAllKeys = request.UsesAllKeys || operation.IsWide()
			}
		}
		if (len(request.Keys) > 0 || request.UsesAllKeys) && (current.hasReply || !current.isReadOnly) {
			requests = append(requests, request)
		}
	}
	return requests
}

// planUnknownWrites replaces the decisions on unknown Redis writes, and their guessed order, by the results of an outcomeSearch.
// It takes the effects by connection, may drop some of dependencies, and returns the order that the search has verified.
func (s *StandIn) planUnknownWrites(ctx context.Context, effects []*effect, dependencies []*dependency) (added []*dependency, err error) {
	byScratch := map[netip.AddrPort][]*effect{}
	defer decideUnplannedPops(effects)
	for _, current := range effects {
		current.unknown = cmp.Or(current.unknown, current.unknownPop)
		byScratch[current.connection.route.scratch[0]] = append(byScratch[current.connection.route.scratch[0]], current)
	}
	var groups []*keyGroup
	for _, ofScratch := range byScratch {
		groups = append(groups, listKeyGroups(ofScratch)...)
	}
	if len(groups) == 0 {
		return nil, nil
	}
	guesses, successors, remaining := map[*effect][]*dependency{}, map[*effect][]*effect{}, listClockDependencies(effects)
	for _, current := range dependencies {
		if current.strength < strengthClock && (current.from.unknown != nil || current.to.unknown != nil) {
			guesses[current.from], guesses[current.to] = append(guesses[current.from], current), append(guesses[current.to], current)
		} else if remaining = append(remaining, new(*current)); current.from.unknown != nil && !current.isDropped {
			successors[current.from] = append(successors[current.from], current.to)
		}
	}
	breakCycles(remaining)
	ranks := rankEffects(effects, remaining)
	for _, group := range groups {
		slices.SortFunc(group.requests, func(first, second *keyRequest) int { return cmp.Compare(ranks[first.effect], ranks[second.effect]) })
		order, err := searchOutcomes(ctx, group, successors, s.options.ReplyTimeout)
		if err != nil {
			return nil, err
		}
		positions := map[*effect]int{}
		for index, current := range order {
			if positions[current] = index + 1; index > 0 {
				added = append(added, &dependency{from: order[index-1], to: current, strength: strengthClock})
			}
		}
		for _, request := range group.requests {
			if request.unknown == nil || !request.unknown.isPlanned {
				continue
			}
			for _, guess := range guesses[request.effect] {
				guess.isDropped = guess.isDropped || positions[guess.to] > 0 && positions[guess.to] < positions[guess.from]
			}
		}
	}
	return added, nil
}

// decideUnplannedPops leaves the blocking pops that no outcomeSearch has decided to forwardRequest.
// One is undecided if its connection failed or a write of its keys found it open, and no later reply can depend on it.
func decideUnplannedPops(effects []*effect) {
	getIndex := sync.OnceValue(func() witnessIndex { return indexWitnesses(effects) })
	for _, current := range effects {
		if pop := current.unknownPop; pop != nil && !pop.isPlanned {
			_, later, _ := getIndex().listWitnesses(current)
			if pop.ending != decode.EndingNone || slices.ContainsFunc(later, func(witness *effect) bool { return !witness.isReadOnly && witness.SendTime.Before(pop.closeTime) }) {
				getIndex().examineWrite(current)
			}
			current.unknown = nil
		}
	}
}

// examinePopsOfFilledKeys follows the last request. It examines each remaining blocking pop that had an element to take:
// the scratch server still has one of its keys, which no later request may have created.
func (s *StandIn) examinePopsOfFilledKeys() {
	var effects []*effect
	for _, client := range s.clients {
		effects = append(effects, client.effects...)
	}
	isRemaining := func(current *effect) bool {
		return current.unknownPop != nil && !current.unknownPop.isPlanned && len(current.unknownPop.changes) == 0
	}
	if s.lifetime.Err() != nil || !slices.ContainsFunc(effects, isRemaining) {
		return
	}
	getIndex := sync.OnceValue(func() witnessIndex { return indexWitnesses(effects) })
	for _, pop := range listKeyRequests(slices.DeleteFunc(slices.Clone(effects), func(current *effect) bool { return !current.isRedis() })) {
		if !isRemaining(pop.effect) {
			continue
		}
		sources, query := redis.ListPopSources(pop.Sent)
		session := outcomeSearch{keyGroup: &keyGroup{requests: []*keyRequest{pop}}, lifetime: s.lifetime, replyTimeout: s.options.ReplyTimeout,
			connections: map[redis.SessionSetup]*scratchConnection{}}
		reply, err := session.exchangeCommands(pop.setup, [][]byte{query}, 0)
		if session.closeConnections(); err != nil || !bytes.HasPrefix(reply, []byte(":")) || redis.IsEmptyReply(reply) {
			continue
		}
		mayCreateSource := func(change protocol.Operation) bool {
			return isStoredChange(change) && change.Kind != protocol.KindPop && change.Kind != protocol.KindDelete && change.Kind != protocol.KindExpire &&
				(change.IsWide() || slices.ContainsFunc(sources, func(source []byte) bool { return bytes.Equal(source, change.Key) }))
		}
		if _, later, _ := getIndex().listWitnesses(pop.effect); !slices.ContainsFunc(later, func(witness *effect) bool {
			return slices.ContainsFunc(witness.statement.footprints, mayCreateSource)
		}) {
			s.mutex.Lock()
			pop.unknown = pop.unknownPop
			getIndex().examineWrite(pop.effect)
			pop.unknown = nil
			s.mutex.Unlock()
		}
	}
}
