package quorum

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// groupSet is the groups that a client knows: those of its configuration, and those that stores have reported.
type groupSet struct {
	identity  *pki.Identity
	dialer    storerpc.Dialer // nil for TLS
	needsPeer bool
	// existing has the groups that are configured, are in a saved list, or have answered. It grows at its end.
	existing atomic.Pointer[[]*group]
	// writable has the groups that are configured or active.
	writable atomic.Pointer[[]*group]
	// formerNames is the result of GetFormerGroupNames, or nil.
	formerNames atomic.Pointer[[]string]
	// absentNames is the result of GetAbsentGroups, or nil.
	absentNames atomic.Pointer[[]string]
	// localName is that of the store whose identity the client has, or "".
	localName      string
	removalQueries removalQueries

	mutex sync.Mutex
	// all also has the groups that only a store's file names. Such a group may be a mistake in that
	// file, so it is asked only for as long as that store reports it.
	all      []*group
	isClosed bool
}

type group struct {
	name    string
	members [GroupSize]*member
	sender  sender
	// preferred has, for each third of the object names, the index of the member that answered the
	// latest read. They start out different, so one reader gets the bandwidth of all three stores.
	preferred [GroupSize]atomic.Int32
	// saved is the definition of the saved lists, or nil. Its name places data, since files may name a group differently.
	saved atomic.Pointer[Group]
	// isConfigured keeps the addresses of the client's file, which may lead through a tunnel.
	isConfigured bool
	definition   atomic.Pointer[Group] // its Stores are in the order of members
	probeMutex   sync.Mutex            // lets concurrent writes share one probeRoom
	probeEndTime time.Time             // protected by probeMutex
	// absenceTime is when a listing or probeGroup last found the group absent, or nil if it has answered since.
	absenceTime atomic.Pointer[time.Time]
	probes      singleflight.Group // of probeGroup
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
	// isFull says that the store answered the latest GetStatus, and had no room.
	isFull atomic.Bool
	// isDown is the argument of the latest SetStoreDown.
	isDown atomic.Bool
	// lateTime is when the store last missed spareDelay, or nil.
	lateTime atomic.Pointer[time.Time]
	// statusTime is when the store answered the latest GetStatus, or nil if it did not.
	statusTime atomic.Pointer[time.Time]
	epoch      atomic.Uint64 // in its latest status
	// hasQuarantine is from its latest status too.
	hasQuarantine atomic.Bool
	// derivedSpace is nil unless the store answered the latest GetStatus.
	derivedSpace atomic.Pointer[storerpc.DerivedSpace]
}

// memberConnection follows a store to a new address, and adds the client's group count to each request.
type memberConnection struct {
	groups  *groupSet
	dialer  storerpc.Dialer
	current atomic.Pointer[storerpc.Connection]
	// sendLocally is nil unless UseLocalStore has named this store.
	sendLocally atomic.Pointer[SendFunc]
}

// SendFunc is storerpc.Connection.Send, except that requests may take effect in any order.
type SendFunc = func(request *storerpc.Request, onResponse func(*storerpc.Response, error))

// UseLocalStore replaces the connection to the store whose identity the client has, for all but appends to streams.
func (c *Client) UseLocalStore(send SendFunc) error {
	member, err := c.findMember(c.groupSet.localName)
	if err == nil {
		member.connection.sendLocally.Store(&send)
		member.uploadConnection.sendLocally.Store(&send)
	}
	return err
}

func (c *memberConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	request = request.WithGroupCount(len(*c.groups.writable.Load()))
	isOrdered := request.Method == storerpc.MethodAppendBatch ||
		request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindStream
	if send := c.sendLocally.Load(); send != nil && !isOrdered {
		(*send)(request, onResponse)
	} else {
		(*c.current.Load()).Send(request, onResponse)
	}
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
	s := &groupSet{identity: config.Identity, dialer: config.Dialer, needsPeer: config.NeedsPeer}
	if config.Identity != nil && config.Identity.Role == pki.RoleStore {
		s.localName = config.Identity.Name
	}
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
		s.addGroupLocked(configured).isConfigured = true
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
			dialer, uncheckedDialer = newCheckingDialer(s.identity, added, index, s.needsPeer), storerpc.NewDialer(s.identity, nil)
		}
		added.members[index] = &member{
			name: endpoint.Name, connection: &memberConnection{groups: s, dialer: dialer}, uploadConnection: &memberConnection{groups: s, dialer: dialer},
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

// learnGroups adds the groups that a store has reported, and returns them.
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
			known := storerpc.GroupList{Groups: []Group{*cmp.Or(learned.saved.Load(), &definition)}}
			learned.saved.Store(&known.Merge(storerpc.GroupList{Groups: []Group{definition}}).Groups[0])
			insertGroup(&s.existing, learned)
		}
		if definition.IsActive {
			insertGroup(&s.writable, learned)
		}
		groups = append(groups, learned)
	}
	return groups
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
	if current := *groups.Load(); !slices.Contains(current, added) {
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

// getGroups returns the groups that are known to exist, which the caller must not modify. An earlier
// result is a prefix of a later one. Only a verified listing shows that none is missing.
func (c *Client) getGroups() []*group { return slices.Clip(*c.groupSet.existing.Load()) }

// GetGroups returns the groups that are configured or have been learned so far.
func (c *Client) GetGroups() (definitions []Group) {
	for _, group := range c.getGroups() {
		definitions = append(definitions, *group.definition.Load())
	}
	return definitions
}

// GetStoreNames returns the names of the stores to which the client writes, group by group.
// An earlier result is a prefix of a later one.
func (c *Client) GetStoreNames() (names []string) {
	for _, group := range *c.groupSet.writable.Load() {
		for _, member := range group.members {
			names = append(names, member.name)
		}
	}
	return names
}

func (c *Client) findMember(name string) (*member, error) {
	for _, group := range c.getGroups() {
		for _, member := range group.members {
			if member.name == name {
				return member, nil
			}
		}
	}
	return nil, fmt.Errorf("unknown store %q, expected one of %q", name, c.GetStoreNames())
}

// listGroupsFrom returns all groups, starting with first, but those that are down last.
func (c *Client) listGroupsFrom(first *group) []*group {
	var up, down []*group
	for _, group := range rotateGroups(c.getGroups(), first) {
		if group.isDown() {
			down = append(down, group)
		} else {
			up = append(up, group)
		}
	}
	return append(up, down...)
}

func rotateGroups(groups []*group, first *group) []*group {
	index := max(slices.Index(groups, first), 0)
	return slices.Concat(groups[index:], groups[:index])
}

// selectGroup returns the group in which key is written now, by rendezvous hashing. An earlier
// writer, or one that knows other groups, may have selected another, so no lookup may rely on it.
func (c *Client) selectGroup(key object.Key) *group {
	return selectGroupAmong(*c.groupSet.writable.Load(), key)
}

// SelectStoresOfRun returns the stores of the group that gets the registrations, links and records of a run, if
// the groups of storeNames have room. storeNames is a part of GetStoreNames, with whole groups.
func (c *Client) SelectStoresOfRun(storeNames []string, run string) (selected []string) {
	isOmitted := func(g *group) bool { return !slices.Contains(storeNames, g.members[0].name) }
	groups := slices.DeleteFunc(slices.Clone(c.getGroups()), isOmitted)
	for _, member := range selectGroupAmong(groups, object.Key{Run: run, Kind: object.KindRecord}).members {
		selected = append(selected, member.name)
	}
	return selected
}

func selectGroupAmong(groups []*group, key object.Key) *group {
	if key.Kind != object.KindStream && !isSpread(key) {
		key.Name = ""
	}
	var selected *group
	var highestScore uint64
	for _, group := range groups {
		name := cmp.Or(group.saved.Load(), group.definition.Load()).Name
		digest := sha256.Sum256([]byte(name + "\x00" + key.Run + "\x00" + key.Name))
		if score := binary.BigEndian.Uint64(digest[:]); score >= highestScore {
			selected, highestScore = group, score
		}
	}
	return selected
}

// visitGroups calls visit for each group, also for those that the visited ones then report.
// Unlike a listing it needs no store that is caught up, so visit must itself require a quorum.
func (c *Client) visitGroups(ctx context.Context, visit func(*group) error) error {
	for visitedCount := 0; visitedCount < len(c.getGroups()); {
		for _, group := range c.getGroups()[visitedCount:] {
			if visitedCount++; c.omitsDownGroups && c.isAbandoned(group) {
				continue
			}
			if err := visit(group); err != nil {
				return err
			}
		}
		if c.omitsDownGroups { // its owner probes all stores, and so knows the groups
			continue
		}
		_, _ = c.listGroups(ctx, newStatusRequest()) // a saved group that fails is visited too
	}
	return nil
}
