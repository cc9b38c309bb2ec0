// Package quorum is the client of the log stores.
//
// Stores form groups of three without a leader. A write goes to all three and
// is saved once two confirm it with views that recognize each other (see
// isQuorum). A listing is the union of the stores' answers, and is verified if
// two caught-up stores or all three gave one. Every read is checked against its
// hash, so any store returns the same bytes or an error.
//
// A stream lives in the group that rendezvous hashing of its run and name
// selects, as does a derived object whose name spread.go has chosen. A stream of
// registrations and every other object live in the group that the run selects. Reads and
// listings ask all groups, so adding a group moves nothing and hides nothing.
// The stores' answers name the groups that the client's configuration lacks,
// and it asks those too before it returns (group_list.go).
//
// The decisions are functions without I/O or a clock: isQuorum, window,
// mergeListings and checkExpirable.
package quorum

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// GroupSize is the number of stores in a group.
const GroupSize = storerpc.GroupSize

// Types of lower layers that appear in this package's interface.
type (
	// Hash is a SHA-256 digest.
	Hash = object.Hash
	// Position is a boundary in a stream: segment count, encoded size and head hash.
	Position = object.Position
	// Segment is opaque data (at most object.MaxDataSize) and metadata (at most
	// object.MaxMetadataSize). IsFinal must be false.
	Segment = object.Entry
	// Endpoint is the certificate name and address of a store.
	Endpoint = storerpc.Endpoint
	// Group is three stores that replicate each other.
	Group = storerpc.Group
	// Status describes one store.
	Status = storerpc.Status
)

// Errors for errors.Is.
var (
	ErrNotFound     error = storerpc.CodeAbsent
	ErrConflict     error = storerpc.CodeConflict
	ErrRemoved      error = storerpc.CodeRemoved
	ErrDenied       error = storerpc.CodeDenied
	ErrNoQuorum           = errors.New("no quorum of stores")
	ErrStoresSilent       = errors.New("no store has answered")
	ErrStreamLost         = errors.New("no store has the saved segments of the stream any longer")
	ErrPinned             = errors.New("run is pinned")
	ErrRunChanged         = errors.New("run changed since it was listed")
	ErrExpiring           = errors.New("run is being expired")
)

// Config configures a Client.
type Config struct {
	// Groups must include one that is in use. The client learns the others from it.
	Groups   []Group
	Identity *pki.Identity
	// Timeout bounds the wait for a quorum on one small write and for one
	// response, as a stall.Timer. The default is 10 s. Stream writers retry without limit.
	Timeout time.Duration
	// NeedsPeer makes the client refuse a store of which neither peer says whether it is revoked.
	NeedsPeer bool
	// Dialer replaces TLS connections as Identity, for tests.
	Dialer storerpc.Dialer
	// Signer replaces Identity as the signer of tombstones, for tests.
	Signer storerpc.Signer
}

// Client reads and writes all groups. It is safe for concurrent use.
type Client struct {
	groupSet       *groupSet
	timeout        time.Duration
	disputeTimeout time.Duration   // of a listing
	signer         storerpc.Signer // may be nil
	ownerPrefix    string          // of the names of streams and links
	isQuorum       func(first, second storerpc.View) bool
	onlyStore      *member // restricts reads and listings, if not nil
	// allowsAbsentGroups is set by AllowAbsentGroups.
	allowsAbsentGroups bool
	// omitsDownGroups is set by OmitDownGroups.
	omitsDownGroups bool
	// ownStoreName is set by ForGroupOfStore.
	ownStoreName string
	// retainedBytes counts saved segments that writers keep for a lagging store.
	retainedBytes *atomic.Int64
}

// NewClient validates config and returns a client. It connects on first use.
func NewClient(config Config) (*Client, error) {
	groups, err := newGroupSet(config)
	if err != nil {
		return nil, err
	}
	client := &Client{groupSet: groups, timeout: config.Timeout, disputeTimeout: disputeTimeout, isQuorum: isQuorum, retainedBytes: new(atomic.Int64)}
	client.signer = storerpc.SelectSigner(config.Signer, config.Identity)
	if identity := config.Identity; identity != nil && identity.Role == pki.RoleAgent {
		client.ownerPrefix = storerpc.GetOwnerPrefix(identity.Name)
	}
	if client.timeout == 0 {
		client.timeout = 10 * time.Second
	}
	return client, nil
}

// Close closes the connections, which clients from WithStore share.
func (c *Client) Close() { c.groupSet.closeConnections() }

// DialStore returns another connection to a store of GetGroups, which the caller closes. It is a storerpc.Dialer.
func (c *Client) DialStore(endpoint Endpoint) storerpc.Connection {
	member, err := c.findMember(endpoint.Name)
	if err != nil {
		panic(err) // the client forgets no group
	}
	return member.connection.dialer(endpoint)
}

// GetSigner returns what signs the client's tombstones, and verifies those of others.
func (c *Client) GetSigner() storerpc.Signer { return c.signer }

// WithStore returns a client that reads and lists only from the named store in
// that store's group. Other groups and all writes are unaffected. Its listings
// are never verified.
func (c *Client) WithStore(name string) (*Client, error) {
	restricted := *c
	var err error
	restricted.onlyStore, err = c.findMember(name)
	return &restricted, err
}

// GetStatus asks one store for its status. It is also the clock probe: the
// store answers at once, with its monotonic time and incarnation. Any role may call it.
// The client learns the groups that the store has saved.
func (c *Client) GetStatus(ctx context.Context, storeName string) (Status, error) {
	var status Status
	member, err := c.findMember(storeName)
	if err != nil {
		return status, err
	}
	response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodGetStatus})
	if err == nil {
		status.View = response.View
		err = json.Unmarshal(response.Payload, &status)
	}
	if err == nil && status.Validate() == nil {
		c.groupSet.learnGroups(status.SavedGroups.Groups)
	}
	if err == nil {
		member.isFull.Store(!status.IsWritable && !status.IsJoining)
		member.statusTime.Store(new(time.Now()))
		member.derivedSpace.Store(new(status.DerivedSpace))
		member.epoch.Store(status.Epoch)
		member.hasQuarantine.Store(status.HasQuarantine)
	} else if member.derivedSpace.Store(nil); ctx.Err() == nil {
		member.statusTime.Store(nil)
		member.isFull.Store(false)
	}
	return status, member.wrapError(err)
}

// CountSavingStores returns how many of the statuses of one group are of a writable store that forms a quorum with another.
func CountSavingStores(statuses []Status) (count int) {
	for _, status := range statuses {
		if status.IsWritable && slices.ContainsFunc(statuses, func(other Status) bool { return other.IsWritable && isQuorum(status.View, other.View) }) {
			count++
		}
	}
	return count
}

// CheckWritable returns ErrNoQuorum as soon as two stores of a group have failed to answer or refuse new data.
// It omits a group that new data already avoids.
func (c *Client) CheckWritable(ctx context.Context) error {
	probes, ctx := errgroup.WithContext(ctx)
	for _, group := range c.listGroupsWithRoom() {
		var failureCount atomic.Int32
		for _, member := range group.members {
			probes.Go(func() error {
				if status, err := c.GetStatus(ctx, member.name); (err != nil || !status.IsWritable) && failureCount.Add(1) == 2 {
					return fmt.Errorf("group %q: %w", group.name, ErrNoQuorum)
				}
				return nil
			})
		}
	}
	return probes.Wait()
}

func (c *Client) callMember(ctx context.Context, member *member, request *storerpc.Request) (*storerpc.Response, error) {
	return c.callConnection(ctx, member.connection, request)
}

func (c *Client) callConnection(ctx context.Context, connection storerpc.Connection, request *storerpc.Request) (*storerpc.Response, error) {
	ctx, cancel := storerpc.WithTimeout(ctx, connection, c.timeout)
	defer cancel()
	response, err := storerpc.Call(ctx, connection, request)
	if response == nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
		// The connection may predate a restart of the store. Every request is idempotent.
		return storerpc.Call(ctx, connection, request)
	}
	return response, err
}

func (m *member) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("store %s: %w", m.name, err)
}

// getReadMembers returns the members of group that may be read, the one preferred for key first.
func (c *Client) getReadMembers(group *group, key object.Key) []*member {
	if slices.Contains(group.members[:], c.onlyStore) {
		return []*member{c.onlyStore}
	}
	first := group.getPreference(key).Load()
	for index, member := range group.members {
		if member.name == c.groupSet.localName { // the others may be in other sites
			first = int32(index)
		}
	}
	members := slices.Concat(group.members[first:], group.members[:first])
	if spareIndex := group.findSpare(key); spareIndex >= 0 {
		spare := group.members[spareIndex]
		members = append(slices.DeleteFunc(members, func(other *member) bool { return other == spare }), spare)
	}
	return members
}

// isQuorum reports whether two confirmations make a write saved: each store
// must have known the other's incarnation when it confirmed.
//
// Suppose that A confirms, loses its disk and catches up from B, and that the
// write reaches B only then. Two stores have confirmed, yet A and C would both
// report it absent. But A's catch-up counts only once B knows A's new
// incarnation, so B's confirmation names that one and does not match A's.
func isQuorum(first, second storerpc.View) bool {
	return first.Recognizes(second) && second.Recognizes(first)
}

// joinErrors is errors.Join on one line.
func joinErrors(failures []error) error {
	var joined error
	for _, err := range failures {
		if joined == nil {
			joined = err
		} else if err != nil {
			joined = fmt.Errorf("%w; %w", joined, err)
		}
	}
	return joined
}
