// Command storeload measures the delay from append to saved under the load of a fleet, on one machine.
//
// Three store processes run on their own cores, with mutual TLS and fsync on one disk. This
// process plays the hosts: each has its own connections, and appends one segment to each of
// its streams at every interval, as an agent does. Every stream is its own run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"reprise/internal/fleet/pki"
)

var (
	hostCount     = flag.Int("hosts", 500, "number of hosts")
	streamCount   = flag.Int("streams", 6, "streams of each host")
	segmentSize   = flag.Int("size", 300, "bytes in a segment")
	flushInterval = flag.Duration("interval", 40*time.Millisecond, "time between two segments of a stream")
	duration      = flag.Duration("duration", 10*time.Second, "length of the load")
	codeSize      = flag.Int("code", 0, "bytes of new code, in 8 blobs, that every host saves before its first segments")
	fault         = flag.String("fault", "", "after half of the duration: kill, erase or freeze the first store")
	storeCores    = flag.Int("store-cores", 3, "cores of each store; the hosts get the remaining ones. With 0 all share all cores")
	profilePrefix = flag.String("profile", "", "write CPU profiles to files with this prefix")
	servedIndex   = flag.Int("serve", -1, "internal: run the store with this index")
)

func main() {
	flag.Parse()
	var err error
	if *servedIndex >= 0 {
		err = serveStore(*servedIndex, flag.Arg(0), flag.Args()[1:])
	} else {
		err = measureLoad(context.Background())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureLoad(ctx context.Context) error {
	debug.SetGCPercent(400) // a real host has a heap of its own
	directory, err := os.MkdirTemp("", "storeload")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	stores, err := startGroup(directory)
	if err != nil {
		return err
	}
	defer stores.killAll()
	hosts, err := connectHosts(ctx, stores)
	if err != nil {
		return err
	}
	stopProfile, err := startProfile("hosts")
	if err != nil {
		return err
	}
	faultResult := make(chan error, 1)
	time.AfterFunc(*duration/2, func() { faultResult <- stores.injectFault(*fault) })
	stores.startMeasuring()
	delays, err := runHosts(ctx, hosts)
	stopProfile()
	usage := stores.describeUsage()
	if err := errors.Join(err, <-faultResult); err != nil {
		return err
	}
	reader, err := stores.newClient("admin", pki.RoleAdmin)
	if err == nil {
		err = checkStreams(ctx, reader)
	}
	if err != nil {
		return err
	}
	fmt.Println(usage)
	printDelays(delays)
	return nil
}

// printDelays prints percentiles of delays, which has the segments of one stream after another.
func printDelays(delays []time.Duration) {
	getPercentile := func(sorted []time.Duration, percent float64) float64 {
		return sorted[int(float64(len(sorted)-1)*percent/100)].Seconds() * 1000
	}
	bySecond := make([][]time.Duration, (*duration+time.Second-1)/time.Second)
	for index, delay := range delays {
		second := time.Duration(index%getSegmentCount()) * *flushInterval / time.Second
		bySecond[second] = append(bySecond[second], delay)
	}
	fmt.Print("p99 of each second:")
	for _, values := range bySecond {
		if slices.Sort(values); len(values) > 0 {
			fmt.Printf(" %.0f", getPercentile(values, 99))
		}
	}
	slices.Sort(delays)
	fmt.Printf("\np50 %.1f p90 %.1f p99.9 %.1f max %.1f p99 %.1f ms\n", getPercentile(delays, 50), getPercentile(delays, 90),
		getPercentile(delays, 99.9), getPercentile(delays, 100), getPercentile(delays, 99))
}
