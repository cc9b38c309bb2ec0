// Command jetstream compares the confirmed throughput of one group of log
// stores with that of NATS JetStream (three replicas, sync always).
//
// Each system runs as three processes on loopback, with fresh directories on
// the same disk, alternately. The stores use mutual TLS and JetStream no TLS.
// Run it under taskset to give both the same cores.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const nodeCount = 3

var (
	segmentSize = flag.Int("size", 256<<10, "bytes in a segment")
	streamCount = flag.Int("streams", 4, "concurrent streams")
	windowSize  = flag.Int("window", 16, "unconfirmed segments in each stream")
	duration    = flag.Duration("duration", 3*time.Second, "length of one measurement")
	roundCount  = flag.Int("rounds", 3, "measurements of each system")
	skipsPeer   = flag.Bool("skip-jetstream", false, "measure only the log stores")
	serveSystem = flag.String("serve", "", "internal: run one node of this system")
	nodeIndex   = flag.Int("index", 0, "internal: the node's index")
)

// stream is one writer.
type stream struct {
	// appendSegment returns a function that waits for the confirmation.
	appendSegment func(data []byte) (wait func() error, err error)
	// countStored asks the system how many segments it holds.
	countStored func() (uint64, error)
}

// system is one side of the comparison. Each node has two addresses, i and nodeCount+i.
type system struct {
	name        string
	prepare     func(directory string) error
	serve       func(index int, directory string, addresses []string) error
	openStreams func(ctx context.Context, directory string, addresses []string) ([]stream, error)
}

func main() {
	flag.Parse()
	systems := []system{repriseSystem, jetStreamSystem}
	for _, selected := range systems {
		if selected.name == *serveSystem {
			log.Fatal(selected.serve(*nodeIndex, flag.Arg(0), flag.Args()[1:]))
		}
	}
	if *skipsPeer {
		systems = systems[:1]
	}
	rates, costs := make([][]float64, len(systems)), make([][]float64, len(systems))
	for range *roundCount {
		for index, selected := range systems {
			before := getProcessorTime()
			megabytes, elapsed, err := measureSystem(selected)
			if err != nil {
				log.Fatalf("%s: %v", selected.name, err)
			}
			rates[index] = append(rates[index], megabytes/elapsed.Seconds())
			costs[index] = append(costs[index], (getProcessorTime()-before).Seconds()/megabytes*1000)
		}
	}
	for index, selected := range systems {
		fmt.Printf("%-10s %.0f MB/s, %.1f CPU s/GB\n", selected.name, rates[index], costs[index])
		slices.Sort(rates[index])
	}
	if !*skipsPeer {
		fmt.Printf("ratio of medians %.2f\n", rates[0][*roundCount/2]/rates[1][*roundCount/2])
	}
}

func getProcessorTime() time.Duration {
	var own, children syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own)
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &children)
	return time.Duration(own.Utime.Nano() + own.Stime.Nano() + children.Utime.Nano() + children.Stime.Nano())
}

func measureSystem(selected system) (megabytes float64, elapsed time.Duration, err error) {
	directory, err := os.MkdirTemp("", "jetstream-comparison")
	if err != nil {
		return 0, 0, err
	}
	defer os.RemoveAll(directory)
	addresses, err := findFreeAddresses(2 * nodeCount)
	if err := errors.Join(err, selected.prepare(directory)); err != nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration+2*time.Minute)
	defer cancel()
	for index := range nodeCount {
		node := exec.Command("/proc/self/exe", append([]string{"-serve", selected.name, "-index", fmt.Sprint(index), directory}, addresses...)...)
		node.Stderr, node.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := node.Start(); err != nil {
			return 0, 0, err
		}
		defer node.Wait()
		defer node.Process.Kill()
	}
	streams, err := selected.openStreams(ctx, directory, addresses)
	if err != nil {
		return 0, 0, err
	}
	counts := make([]uint64, len(streams))
	var writers errgroup.Group
	start := time.Now()
	for index, target := range streams {
		writers.Go(func() (err error) {
			counts[index], err = writeSegments(target, start.Add(*duration))
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return 0, 0, err
	}
	elapsed = time.Since(start)
	for index, target := range streams {
		if stored, err := target.countStored(); err != nil || stored != counts[index] {
			return 0, 0, errors.Join(err, fmt.Errorf("stream %d holds %d segments, expected %d", index, stored, counts[index]))
		}
		megabytes += float64(counts[index]) * float64(*segmentSize) / 1e6
	}
	return megabytes, elapsed, nil
}

// writeSegments keeps the window full until deadline, drains it and returns the number of confirmations.
func writeSegments(target stream, deadline time.Time) (count uint64, err error) {
	data := make([]byte, *segmentSize)
	rand.Read(data)
	var waits []func() error
	for {
		if len(waits) < *windowSize && time.Now().Before(deadline) {
			wait, err := target.appendSegment(data)
			if err != nil {
				return count, err
			}
			waits = append(waits, wait)
			continue
		}
		if len(waits) == 0 {
			return count, nil
		}
		if err := waits[0](); err != nil {
			return count, err
		}
		waits, count = waits[1:], count+1
	}
}

func findFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// retryUntilReady repeats attempt while the nodes start.
func retryUntilReady(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
