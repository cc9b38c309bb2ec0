package causal

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
)

// scope is a namespace of a channel.
type scope struct {
	index   uint32
	hash    uint64
	channel *traffic.Channel
	// operations cover every key of the namespace. mutex guards them during the scan.
	mutex      sync.Mutex
	operations []infer.Operation
	// keyColumns is that of the first write that has any. hasAliases means that another write had others.
	keyColumns atomic.Pointer[string]
	hasAliases atomic.Bool
}

func (s *scope) addKeyColumns(columns string) {
	if s.keyColumns.Load() == nil {
		s.keyColumns.CompareAndSwap(nil, new(columns))
	}
	if *s.keyColumns.Load() != columns && !s.hasAliases.Load() {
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
func (s *scope) addOperation(operation *infer.Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, count := -1, 0
	for index := range s.operations {
		if other := &s.operations[index]; other.IsMutation() == operation.IsMutation() {
			if count++; latest < 0 || other.Start > s.operations[latest].Start {
				latest = index
			}
		}
	}
	if count < maxScopeOperationCount {
		s.operations = append(s.operations, *operation)
	} else if operation.Start < s.operations[latest].Start {
		s.operations[latest] = *operation
	}
}
