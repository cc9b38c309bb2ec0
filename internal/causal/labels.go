package causal

import (
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/event"
	"reprise/internal/infer"
	"reprise/internal/traffic"
)

// label is the channel and key of an edge, which stores only their hash.
type label struct {
	Channel, Key string
}

// labelTable maps hashes to labels. It is safe for concurrent use.
type labelTable struct {
	shards [64]struct {
		mutex  sync.Mutex
		labels map[uint64]label
	}
}

// hashCache remembers most of the hashes that were added to it. It is safe for concurrent use.
type hashCache []atomic.Uint64

// newHashCache returns a cache whose size is a power of two that suits operationCount.
func newHashCache(operationCount uint64) hashCache {
	const minShift, maxShift = 8, 20
	return make(hashCache, 1<<min(max(bits.Len64(operationCount/8), minShift), maxShift))
}

// addHash reports whether hash is new to the cache. A hash has two slots, so that two
// frequent ones do not evict each other.
func (c hashCache) addHash(hash uint64) bool {
	index := hash >> 8 & uint64(len(c)-1)
	first := c[index].Load()
	if first == hash || c[index^1].Load() == hash {
		return false
	}
	if first != 0 {
		index ^= 1
	}
	c[index].Store(hash)
	return true
}

// addLabel calls newLabel only if hash is not yet in the table.
func (t *labelTable) addLabel(hash uint64, newLabel func() label) {
	shard := &t.shards[hash%uint64(len(t.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if _, isKnown := shard.labels[hash]; !isKnown {
		if shard.labels == nil {
			shard.labels = map[uint64]label{}
		}
		shard.labels[hash] = newLabel()
	}
}

// addChannel returns the hash of a label that has no key.
func (t *labelTable) addChannel(name string) uint64 {
	hash := xxhash.Sum64String(name)
	t.addLabel(hash, func() label { return label{Channel: name} })
	return hash
}

func (t *labelTable) getLabel(hash uint64) label {
	shard := &t.shards[hash%uint64(len(t.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.labels[hash]
}

// scope is a namespace of a channel.
type scope struct {
	index   uint32
	hash    uint64
	channel *traffic.Channel
	// operations cover every key of the namespace. scopeTable.mutex guards them.
	operations []infer.Operation
	// keyColumns is that of the first write that has any. hasAliases means that another write had others.
	keyColumns atomic.Pointer[string]
	hasAliases atomic.Bool
}

func (s *scope) addKeyColumns(columns string) {
	if !s.keyColumns.CompareAndSwap(nil, &columns) && *s.keyColumns.Load() != columns {
		s.hasAliases.Store(true)
	}
}

// maxScopeOperationCount bounds the reads, and separately the mutations, that are
// ordered against every key of a namespace.
const maxScopeOperationCount = 64

// scopeTable numbers the scopes. It is safe for concurrent use.
type scopeTable struct {
	mutex  sync.Mutex
	byHash map[uint64]*scope
	scopes []*scope
}

func hashScope(channel *traffic.Channel, namespace []byte) uint64 {
	if len(namespace) == 0 {
		return channel.ID
	}
	return infer.CombineHashes(channel.ID, xxhash.Sum64(namespace))
}

func (t *scopeTable) internScope(channel *traffic.Channel, hash uint64) *scope {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byHash[hash] == nil {
		if t.byHash == nil {
			t.byHash = map[uint64]*scope{}
		}
		t.byHash[hash] = &scope{index: uint32(len(t.scopes)), hash: hash, channel: channel}
		t.scopes = append(t.scopes, t.byHash[hash])
	}
	return t.byHash[hash]
}

// addOperation keeps the earliest operations, whatever the order in which they arrive.
func (t *scopeTable) addOperation(target *scope, operation *infer.Operation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest, count := -1, 0
	for index := range target.operations {
		if other := &target.operations[index]; other.IsMutation() == operation.IsMutation() {
			if count++; latest < 0 || other.Start > target.operations[latest].Start {
				latest = index
			}
		}
	}
	if count < maxScopeOperationCount {
		target.operations = append(target.operations, *operation)
	} else if operation.Start < target.operations[latest].Start {
		target.operations[latest] = *operation
	}
}

// hostTable maps an IP address to the traffic.GetHostScope of the recorded hosts that have it.
type hostTable map[netip.Addr][]string

func newHostTable(processes []event.Process) hostTable {
	hosts := hostTable{}
	for _, process := range processes {
		if process.Parent != event.NoParent {
			continue
		}
		host := traffic.GetHostScope(process.Script)
		for _, text := range process.Script.HostAddresses {
			if address, err := netip.ParseAddr(text); err == nil && !slices.Contains(hosts[address], host) {
				hosts[address] = append(hosts[address], host)
			}
		}
	}
	return hosts
}

// findHost returns the recorded host that script reaches at endpoint, or "".
func (t hostTable) findHost(script *event.Script, endpoint traffic.Endpoint) string {
	if endpoint.Scope != "" {
		return endpoint.Scope
	}
	switch candidates := t[endpoint.Address.IP.Addr()]; {
	case len(candidates) == 1:
		return candidates[0]
	case slices.Contains(candidates, traffic.GetHostScope(script)): // a bridge address that many hosts have
		return traffic.GetHostScope(script)
	default:
		return ""
	}
}
