// Package quorum is the client of the log stores.
//
// Stores form groups of three without a leader. A write goes to all three and
// is saved once two confirm it with views that recognize each other (see
// isQuorum). A listing is the union of the stores' answers, and is verified if
// two caught-up stores or all three gave one. Every read is checked against its
// hash, so any store returns the same bytes or an error.
//
// A stream lives in the group that rendezvous hashing of its run and name
// selects, and every other object in the group that its run selects. Reads and
// listings ask all groups, so adding a group moves nothing and hides nothing.
//
// The decisions are functions without I/O or a clock: isQuorum, window,
// mergeListings and checkExpirable.
package quorum

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// GroupSize is the number of stores in a group.
const GroupSize = 3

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
	// Status describes one store.
	Status = storerpc.Status
)

// Errors for errors.Is.
var (
	ErrNotFound   error = storerpc.CodeAbsent
	ErrConflict   error = storerpc.CodeConflict
	ErrRemoved    error = storerpc.CodeRemoved
	ErrDenied     error = storerpc.CodeDenied
	ErrNoQuorum         = errors.New("no quorum of stores")
	ErrStreamLost       = errors.New("no store has the saved segments of the stream any longer")
	ErrPinned           = errors.New("run is pinned")
	ErrRunChanged       = errors.New("run changed since it was listed")
	ErrExpiring         = errors.New("run is being expired")
)

// Group is three stores that replicate each other. Its name decides placement.
type Group struct {
	Name   string
	Stores []Endpoint
}

// Config configures a Client.
type Config struct {
	Groups   []Group
	Identity *pki.Identity
	// Timeout bounds the wait for a quorum on one small write and for one
	// response, as a stall.Timer. The default is 10 s. Stream writers retry without limit.
	Timeout time.Duration
	// Dialer replaces TLS connections as Identity, for tests.
	Dialer storerpc.Dialer
}

// Client reads and writes all groups. It is safe for concurrent use.
type Client struct {
	groups      []*group
	timeout     time.Duration
	ownerPrefix string // of the names of streams and links
	isQuorum    func(first, second storerpc.View) bool
	onlyStore   *member // restricts reads and listings, if not nil
	// retainedBytes counts saved segments that writers keep for a lagging store.
	retainedBytes *atomic.Int64
}

type group struct {
	name    string
	members [GroupSize]*member
	sender  sender
	// preferred has, for each third of the object names, the index of the member that answered the
	// latest read. They start out different, so one reader gets the bandwidth of all three stores.
	preferred [GroupSize]atomic.Int32
}

func (g *group) getPreference(key object.Key) *atomic.Int32 {
	return &g.preferred[crc32.ChecksumIEEE([]byte(key.Name))%GroupSize]
}

type member struct {
	name       string
	connection storerpc.Connection
	// uploadConnection keeps megabytes of code from delaying a registration or a segment.
	uploadConnection storerpc.Connection
	// dialUnchecked also reaches a store whose certificate is revoked.
	dialUnchecked func() storerpc.Connection
}

// NewClient validates config and returns a client. It connects on first use.
func NewClient(config Config) (*Client, error) {
	if len(config.Groups) == 0 {
		return nil, errors.New("no group of stores is configured")
	}
	uncheckedDialer := config.Dialer
	if config.Dialer == nil {
		config.Dialer, uncheckedDialer = newCheckingDialer(config.Identity, config.Groups), storerpc.NewDialer(config.Identity, nil)
	}
	client := &Client{timeout: config.Timeout, isQuorum: isQuorum, retainedBytes: new(atomic.Int64)}
	if identity := config.Identity; identity != nil && identity.Role == pki.RoleAgent {
		client.ownerPrefix = storerpc.GetOwnerPrefix(identity.Name)
	}
	if client.timeout == 0 {
		client.timeout = 10 * time.Second
	}
	for _, configured := range config.Groups {
		if len(configured.Stores) != GroupSize {
			return nil, fmt.Errorf("group %q has %d stores, expected %d", configured.Name, len(configured.Stores), GroupSize)
		}
		added := &group{name: configured.Name}
		added.sender.group = added
		for index, endpoint := range configured.Stores {
			added.members[index] = &member{name: endpoint.Name, connection: config.Dialer(endpoint), uploadConnection: config.Dialer(endpoint)}
			added.members[index].dialUnchecked = func() storerpc.Connection { return uncheckedDialer(endpoint) }
		}
		for index, memberIndex := range rand.Perm(GroupSize) {
			added.preferred[index].Store(int32(memberIndex))
		}
		client.groups = append(client.groups, added)
	}
	names := slices.Sorted(slices.Values(client.GetStoreNames()))
	for index := 1; index < len(names); index++ {
		if names[index] == names[index-1] {
			return nil, fmt.Errorf("store %q is configured twice", names[index])
		}
	}
	return client, nil
}

// Close closes the connections, which clients from WithStore share.
func (c *Client) Close() {
	for _, group := range c.groups {
		for _, member := range group.members {
			member.connection.Close()
			member.uploadConnection.Close()
		}
	}
}

// GetStoreNames returns the names of all stores, in configuration order.
func (c *Client) GetStoreNames() []string {
	var names []string
	for _, group := range c.groups {
		for _, member := range group.members {
			names = append(names, member.name)
		}
	}
	return names
}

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
func (c *Client) GetStatus(ctx context.Context, storeName string) (Status, error) {
	var status Status
	member, err := c.findMember(storeName)
	if err != nil {
		return status, err
	}
	response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodGetStatus})
	if err == nil {
		err = json.Unmarshal(response.Payload, &status)
	}
	return status, member.wrapError(err)
}

// CheckWritable returns ErrNoQuorum as soon as two stores of a group have failed to answer or refuse new data.
func (c *Client) CheckWritable(ctx context.Context) error {
	probes, ctx := errgroup.WithContext(ctx)
	for _, group := range c.groups {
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

func (c *Client) findMember(name string) (*member, error) {
	for _, group := range c.groups {
		for _, member := range group.members {
			if member.name == name {
				return member, nil
			}
		}
	}
	return nil, fmt.Errorf("unknown store %q, expected one of %q", name, c.GetStoreNames())
}

func (c *Client) callMember(ctx context.Context, member *member, request *storerpc.Request) (*storerpc.Response, error) {
	return c.callConnection(ctx, member.connection, request)
}

func (c *Client) callConnection(ctx context.Context, connection storerpc.Connection, request *storerpc.Request) (*storerpc.Response, error) {
	ctx, cancel := stall.WithTimeout(ctx, c.timeout)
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
	return slices.Concat(group.members[first:], group.members[:first])
}

// getGroups returns every group that may hold data. A later result includes each group of an earlier one.
func (c *Client) getGroups() []*group { return c.groups }

// listGroupsFrom returns all groups, starting with first.
func (c *Client) listGroupsFrom(first *group) []*group {
	index := slices.Index(c.groups, first)
	return slices.Concat(c.groups[index:], c.groups[:index])
}

// selectGroup returns the group in which key is written, by rendezvous hashing.
func (c *Client) selectGroup(key object.Key) *group {
	if key.Kind != object.KindStream {
		key.Name = ""
	}
	var selected *group
	var highestScore uint64
	for _, group := range c.groups {
		digest := sha256.Sum256([]byte(group.name + "\x00" + key.Run + "\x00" + key.Name))
		if score := binary.BigEndian.Uint64(digest[:]); score >= highestScore {
			selected, highestScore = group, score
		}
	}
	return selected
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
