// Command gospin prints how far an allocating goroutine had got when another one woke up.
package main

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"
)

var buffer []byte

func main() {
	runtime.GOMAXPROCS(2)
	var count atomic.Int64
	go func() {
		for {
			buffer = make([]byte, count.Add(1)%2)
			for range 2000 {
				count.Load()
			}
		}
	}()
	for range 5 {
		time.Sleep(time.Millisecond)
		fmt.Println(count.Load())
	}
}
