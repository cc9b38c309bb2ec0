package quorum

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// groupSet is the groups that a client knows: those of its configuration, and those that stores have reported.
type groupSet struct {
	identity *pki.Identity
	dialer   storerpc.Dialer // nil for TLS
	// existing has the groups that are configured, are in a saved list, or have answered, and are not removed.
	existing atomic.Pointer[[]*group]
	// writable has the groups that are configured or active.
	writable atomic.Pointer[[]*group]
	// formerNames is the result of GetFormerGroupNames, or nil.
	formerNames   atomic.Pointer[[]string]
	absentGroups  atomic.Pointer[[]AbsentGroup]
	lastReadGroup atomic.Pointer[group]

	mutex sync.Mutex
	// all also has the groups that only a store's file names. Such a group may be a mistake in that
	// file, so it is asked only for as long as that store reports it.
	all          []*group
	removedCount int // of all
	isClosed     bool
}

type group struct {
	name    string
	members [GroupSize]*member
	sender  sender
	// preferred has, for each third of the object names, the index of the member that answered the
	// latest read. They start out different, so one reader gets the bandwidth of all three stores.
	preferred [GroupSize]atomic.Int32
	// isConfigured keeps the addresses of the client's file, which may lead through a tunnel.
	isConfigured bool
	definition   atomic.Pointer[Group] // its Stores are in the order of members
	// isDraining and isRemoved are those of any definition that a store has reported.
	isDraining, isRemoved atomic.Bool
	health                groupHealth
}

func (g *group) getPreference(key object.Key) *atomic.Int32 {
	return &g.preferred[crc32.ChecksumIEEE([]byte(key.Name))%GroupSize]
}

type member struct {
	name       string
	connection *memberConnection
	// uploadConnection keeps megabytes of code from delaying a registration or a segment.
	uploadConnection *memberConnection
	// dialUnchecked also reaches a store whose certificate is revoked.
	dialUnchecked func() storerpc.Connection
	group         *group
	status        atomic.Pointer[memberStatus]
	readSize      atomic.Uint64             // of all responses to reads
	lagTime       atomic.Pointer[time.Time] // see isLagging
	site          atomic.Pointer[string]    // as configured, or as the store has reported it
}

// memberConnection follows a store to a new address, and adds the client's group count to each request.
type memberConnection struct {
	groups  *groupSet
	dialer  storerpc.Dialer
	current atomic.Pointer[storerpc.Connection]
}

func (c *memberConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	(*c.current.Load()).Send(request.WithGroupCount(len(*c.groups.writable.Load())), onResponse)
}

func (c *memberConnection) GetProgress() uint64 { return storerpc.GetProgress(*c.current.Load()) }

func (c *memberConnection) Close() { (*c.current.Load()).Close() }

func (c *memberConnection) setEndpoint(endpoint Endpoint) {
	if previous := c.current.Swap(new(c.dialer(endpoint))); previous != nil {
		(*previous).Close()
	}
	if c.groups.isClosed {
		c.Close()
	}
}

func newGroupSet(config Config) (*groupSet, error) {
	if len(config.Groups) == 0 {
		return nil, errors.New("no group of stores is configured")
	}
	s := &groupSet{identity: config.Identity, dialer: config.Dialer}
	isSeen := map[string]bool{}
	for _, configured := range config.Groups {
		if len(configured.Stores) != GroupSize {
			return nil, fmt.Errorf("group %q has %d stores, expected %d", configured.Name, len(configured.Stores), GroupSize)
		}
		for _, store := range configured.Stores {
			if isSeen[store.Name] {
				return nil, fmt.Errorf("store %q is configured twice", store.Name)
			}
			isSeen[store.Name] = true
		}
		added := s.addGroupLocked(configured)
		added.isConfigured = true
		for _, member := range added.members {
			member.noteSite(config.StoreSites[member.name])
		}
	}
	s.existing.Store(new(slices.Clone(s.all)))
	s.writable.Store(new(slices.Clone(s.all)))
	return s, nil
}

func (s *groupSet) addGroupLocked(definition Group) *group {
	added := &group{name: definition.Name}
	added.sender.group = added
	added.definition.Store(&definition)
	for index, endpoint := range definition.Stores {
		dialer, uncheckedDialer := s.dialer, s.dialer
		if dialer == nil {
			dialer, uncheckedDialer = newCheckingDialer(s.identity, added, index), storerpc.NewDialer(s.identity, nil)
		}
		added.members[index] = &member{
			name: endpoint.Name, group: added,
			connection: &memberConnection{groups: s, dialer: dialer}, uploadConnection: &memberConnection{groups: s, dialer: dialer},
			dialUnchecked: func() storerpc.Connection { return uncheckedDialer(added.definition.Load().Stores[index]) },
		}
		added.members[index].setEndpoint(endpoint)
	}
	for index, memberIndex := range rand.Perm(GroupSize) {
		added.preferred[index].Store(int32(memberIndex))
	}
	s.all = append(s.all, added)
	return added
}

func (m *member) setEndpoint(endpoint Endpoint) {
	m.connection.setEndpoint(endpoint)
	m.uploadConnection.setEndpoint(endpoint)
}

// learnGroups adds the groups that a store has reported, and returns them, including the removed ones.
func (s *groupSet) learnGroups(definitions []Group) (groups []*group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, definition := range definitions {
		index := slices.IndexFunc(s.all, func(known *group) bool { return known.definition.Load().IsSameGroup(definition) })
		if index < 0 {
			index = len(s.all)
			s.addGroupLocked(definition)
		}
		learned := s.all[index]
		if !learned.isConfigured && (definition.Revision > 0 || !slices.Contains(*s.existing.Load(), learned)) {
			learned.updateAddresses(definition)
		}
		if definition.Revision > 0 {
			insertGroup(&s.existing, learned)
		}
		if definition.IsActive {
			insertGroup(&s.writable, learned)
		}
		if definition.IsDraining {
			learned.isDraining.Store(true)
		}
		groups = append(groups, learned)
	}
	for index, definition := range definitions {
		if definition.IsRemoved {
			s.removeGroupLocked(groups[index])
		}
	}
	return groups
}

// removeGroupLocked keeps the last writable group, which only a list from two concurrent removals lacks.
func (s *groupSet) removeGroupLocked(removed *group) {
	if writable := *s.writable.Load(); len(writable) == 1 && writable[0] == removed || removed.isRemoved.Swap(true) {
		return
	}
	for _, groups := range []*atomic.Pointer[[]*group]{&s.existing, &s.writable} {
		groups.Store(new(slices.DeleteFunc(slices.Clone(*groups.Load()), func(other *group) bool { return other == removed })))
	}
	s.removedCount++
}

func (s *groupSet) getRemovedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.removedCount
}

// repeatAfterRemoval calls lookUp again if the client has learned of the removal of a group during the call. A drain may have
// moved an object to a group that had already answered, so only answers to later requests stand for the removed group.
func (s *groupSet) repeatAfterRemoval(lookUp func()) {
	for removedCount := -1; removedCount != s.getRemovedCount(); {
		removedCount = s.getRemovedCount()
		lookUp()
	}
}

// updateAddresses takes the addresses of definition, unless the group has a later revision.
func (g *group) updateAddresses(definition Group) {
	updated := *g.definition.Load()
	if definition.Revision < updated.Revision {
		return
	}
	updated.Revision, updated.Stores = definition.Revision, slices.Clone(updated.Stores)
	for _, endpoint := range definition.Stores {
		index := slices.IndexFunc(updated.Stores, func(store Endpoint) bool { return store.Name == endpoint.Name })
		if index >= 0 && updated.Stores[index] != endpoint {
			updated.Stores[index] = endpoint
			g.members[index].setEndpoint(endpoint)
		}
	}
	g.definition.Store(&updated)
}

// markExisting follows an answer of the group.
func (s *groupSet) markExisting(answered *group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	insertGroup(&s.existing, answered)
}

func insertGroup(groups *atomic.Pointer[[]*group], added *group) {
	if current := *groups.Load(); !slices.Contains(current, added) && !added.isRemoved.Load() {
		groups.Store(new(slices.Concat(current, []*group{added})))
	}
}

func (s *groupSet) closeConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for _, group := range s.all {
		for _, member := range group.members {
			member.connection.Close()
			member.uploadConnection.Close()
		}
	}
}

// getGroups returns the groups that are known to exist, which the caller must not modify. Only a verified listing
// shows that none is missing.
func (c *Client) getGroups() []*group { return slices.Clip(*c.groupSet.existing.Load()) }

// GetGroups returns the groups that are configured or have been learned so far.
func (c *Client) GetGroups() (definitions []Group) {
	for _, group := range c.getGroups() {
		definitions = append(definitions, *group.definition.Load())
	}
	return definitions
}

// HasHadSeveralGroups reports whether a part of a run may be, or may have been, in another group than the rest.
func (c *Client) HasHadSeveralGroups() bool {
	return len(c.getGroups()) > 1 || c.groupSet.getRemovedCount() > 0
}

// GetStoreNames returns the names of the stores of the groups that are configured or active, group by group.
func (c *Client) GetStoreNames() []string { return listStoreNames(*c.groupSet.writable.Load()) }

func listStoreNames(groups []*group) (names []string) {
	for _, group := range groups {
		for _, member := range group.members {
			names = append(names, member.name)
		}
	}
	return names
}

// findMember also finds the stores of a removed group.
func (c *Client) findMember(name string) (*member, error) {
	c.groupSet.mutex.Lock()
	groups := c.groupSet.all
	c.groupSet.mutex.Unlock()
	for _, group := range slices.Concat(c.getGroups(), groups) {
		for _, member := range group.members {
			if member.name == name {
				return member, nil
			}
		}
	}
	return nil, fmt.Errorf("unknown store %q, expected one of %q", name, c.GetStoreNames())
}

func rotateGroups(groups []*group, first *group) []*group {
	index := max(slices.Index(groups, first), 0)
	return slices.Concat(groups[index:], groups[:index])
}

// visitGroups calls visit for each group, also for those that the visited ones then report, and goes on after a failure.
// Unlike a listing it needs no store that is caught up, so visit must itself require a quorum.
func (c *Client) visitGroups(ctx context.Context, visit func(context.Context, *group) error) (err error) {
	c.groupSet.repeatAfterRemoval(func() { err = c.visitGroupsOnce(ctx, visit) })
	return err
}

func (c *Client) visitGroupsOnce(ctx context.Context, visit func(context.Context, *group) error) error {
	var visited []*group
	var failures []error
	for {
		pending := slices.DeleteFunc(slices.Clone(c.getGroups()), func(g *group) bool { return slices.Contains(visited, g) })
		if len(pending) == 0 {
			break
		}
		visited, failures = append(visited, pending...), append(failures, c.visitConcurrently(ctx, pending, visit)...)
		_, _ = c.listGroups(ctx, newStatusRequest()) // a saved group that fails is visited too
	}
	for index, group := range visited {
		if group.isRemoved.Load() {
			failures[index] = nil
		}
	}
	return joinErrors(failures)
}

// visitConcurrently returns the error of visit for each of groups. That of a group without a quorum is an AbsentGroup, if there are others.
func (c *Client) visitConcurrently(ctx context.Context, groups []*group, visit func(context.Context, *group) error) []error {
	failures := make([]error, len(groups))
	visitGroup := func(index int) {
		groupContext, cancel := c.cancelIfSilent(ctx, groups[index])
		defer cancel()
		failures[index] = visit(groupContext, groups[index])
		if errors.Is(failures[index], ErrNoQuorum) && len(c.getGroups()) > 1 {
			failures[index] = AbsentGroup{groups[index].name, failures[index]}
		}
	}
	var visits sync.WaitGroup
	for index := 1; index < len(groups); index++ {
		visits.Go(func() { visitGroup(index) })
	}
	if len(groups) > 0 {
		visitGroup(0)
	}
	visits.Wait()
	return failures
}
