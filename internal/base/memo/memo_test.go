package memo_test

import (
	"testing"

	"reprise/internal/base/memo"
)

func TestCacheKeepsWhatIsUsedAndEvictsTheRest(t *testing.T) {
	const maxWeight, usedKey, heavyKey = 10, 0, -1
	cache := memo.Cache[int, int]{MaxWeight: maxWeight}
	for key := range 100 {
		cache.Add(key, key+1, 1)
		if value, isFound := cache.Get(usedKey); !isFound || value != usedKey+1 {
			t.Fatalf("after key %d the used value is %d, expected %d", key, value, usedKey+1)
		}
	}
	cache.Add(heavyKey, 1, maxWeight+1)
	for key := heavyKey; key < 100-2*maxWeight; key++ {
		if _, isFound := cache.Get(key); isFound && key != usedKey {
			t.Errorf("key %d is cached, expected it to be evicted", key)
		}
	}
}
