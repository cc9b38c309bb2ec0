// Command gocompute runs goroutines that compute for long without allocating, beside a ticker and the garbage collector.
package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"
)

func mixBits(state uint64) uint64 {
	for range 150_000_000 {
		state = state*6364136223846793005 + state>>29
	}
	return state
}

func countPrimes(limit uint64) (count uint64) {
	for number := uint64(2); number < limit; number++ {
		divisor := uint64(2)
		for divisor*divisor <= number && number%divisor != 0 {
			divisor++
		}
		if divisor*divisor > number {
			count++
		}
	}
	return count
}

func stretchKey(seed uint64) uint64 {
	digest := [sha256.Size]byte{byte(seed), byte(seed >> 8)}
	for range 2_000_000 {
		digest = sha256.Sum256(digest[:])
	}
	return uint64(digest[0])
}

func main() {
	var workers sync.WaitGroup
	for index, compute := range []func(uint64) uint64{mixBits, countPrimes, stretchKey} {
		workers.Go(func() { fmt.Println(index, compute(1_500_000+rand.Uint64N(1000))) })
	}
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			runtime.GC()
			fmt.Println("tick", time.Now().UnixMicro())
		}
	}()
	workers.Wait()
}
