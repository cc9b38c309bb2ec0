// Package memo is a bounded cache for the results of pure functions.
package memo

import "sync"

// Cache keeps the values that were used recently, in two generations. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	// MaxWeight bounds the sum of the weights in one generation.
	MaxWeight int

	mutex             sync.Mutex
	current, previous map[Key]weighted[Value]
	weight            int // of current
}

type weighted[Value any] struct {
	value  Value
	weight int
}

// Get returns the value that was added for key, unless it has been evicted.
func (c *Cache[Key, Value]) Get(key Key) (_ Value, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, isFound := c.current[key]
	if !isFound {
		if found, isFound = c.previous[key]; isFound {
			c.addLocked(key, found)
		}
	}
	return found.value, isFound
}

// Add ignores a value that weighs more than MaxWeight.
func (c *Cache[Key, Value]) Add(key Key, value Value, weight int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if weight <= c.MaxWeight {
		c.addLocked(key, weighted[Value]{value, weight})
	}
}

func (c *Cache[Key, Value]) addLocked(key Key, added weighted[Value]) {
	if c.current == nil || c.weight+added.weight > c.MaxWeight {
		c.previous, c.current, c.weight = c.current, map[Key]weighted[Value]{}, 0
	}
	c.current[key], c.weight = added, c.weight+added.weight
}
