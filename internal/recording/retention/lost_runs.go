package retention

import (
	"sync"

	"github.com/tidwall/btree"
)

// maxLostNameCount bounds the names in a store's status.
const maxLostNameCount = 8

// lostRunSet has the runs whose events no group has, as far as this process has found them.
type lostRunSet struct {
	mutex sync.Mutex
	names btree.Set[string]
}

func (s *lostRunSet) addName(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.names.Insert(name)
}

func (s *lostRunSet) removeName(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.names.Delete(name)
}

// ListLostRuns returns the first names and the number of the runs that have code but no events. It is the store.Options.ListLostRuns.
func (m *Maintainer) ListLostRuns() (names []string, count int) {
	m.lostRuns.mutex.Lock()
	defer m.lostRuns.mutex.Unlock()
	m.lostRuns.names.Scan(func(name string) bool {
		names = append(names, name)
		return len(names) < maxLostNameCount
	})
	return names, m.lostRuns.names.Len()
}
