package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

const codeBlobCount = 8

func getSegmentCount() int { return int(*duration / *flushInterval) }

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

// connectHosts returns clients that are connected to every store, as those of running agents are.
func connectHosts(ctx context.Context, stores *group) (hosts []*quorum.Client, err error) {
	var connections errgroup.Group
	connections.SetLimit(16)
	for range *hostCount {
		host, err := stores.newClient("agent", pki.RoleAgent)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
		for _, name := range host.GetStoreNames() {
			connections.Go(func() error {
				for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
					if status, err := host.GetStatus(ctx, name); status.IsCaughtUp || time.Now().After(deadline) {
						return err
					}
				}
			})
		}
	}
	return hosts, connections.Wait()
}

// runHosts returns the time from when each segment was due until it was saved.
func runHosts(ctx context.Context, hosts []*quorum.Client) ([]time.Duration, error) {
	var code []quorum.Blob
	for range min(*codeSize, codeBlobCount) {
		content := generateBytes(*codeSize / codeBlobCount)
		code = append(code, quorum.Blob{Hash: sha256.Sum256(content), Open: quorum.NewBytesContent(content)})
	}
	segment, perHost := quorum.Segment{Data: generateBytes(*segmentSize)}, *streamCount*getSegmentCount()
	delays := make([]time.Duration, len(hosts)*perHost)
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, *duration+time.Minute)
	defer cancel()
	var tasks errgroup.Group
	for index, host := range hosts {
		first := start.Add(time.Duration(index) * *flushInterval / time.Duration(len(hosts)))
		tasks.Go(func() error {
			if err := host.SaveBlobs(ctx, fmt.Sprintf("run-%d-0", index), "host", code); err != nil {
				return err
			}
			return runHost(ctx, host, index, segment, first, delays[index*perHost:][:perHost])
		})
	}
	return delays, tasks.Wait()
}

func runHost(ctx context.Context, host *quorum.Client, hostIndex int, segment quorum.Segment, first time.Time, delays []time.Duration) error {
	getDueTime := func(index int) time.Time { return first.Add(time.Duration(index) * *flushInterval) }
	var writers []*quorum.StreamWriter
	var waiters sync.WaitGroup
	failures := make([]error, *streamCount)
	for own := range slices.Chunk(delays, getSegmentCount()) {
		streamIndex := len(writers)
		writer, err := host.OpenUniqueStream(fmt.Sprintf("run-%d-%d", hostIndex, streamIndex), rand.Text())
		if err != nil {
			return err
		}
		writers = append(writers, writer)
		waiters.Go(func() {
			for index := 0; index < len(own) && failures[streamIndex] == nil; index++ {
				failures[streamIndex] = writer.WaitUntilSaved(ctx, uint64(index+1))
				own[index] = time.Since(getDueTime(index))
			}
		})
	}
	for index := range getSegmentCount() {
		time.Sleep(time.Until(getDueTime(index)))
		for _, writer := range writers {
			_, _ = writer.Append(segment) // WaitUntilSaved reports an error
		}
	}
	waiters.Wait()
	return cmp.Or(failures...)
}

// checkStreams requires that a verified listing has every stream at its full length, and reads a sample.
func checkStreams(ctx context.Context, reader *quorum.Client) error {
	runs, isVerified, err := reader.ListRuns(ctx)
	if expected := *hostCount * *streamCount; err != nil || !isVerified || len(runs) != expected {
		return fmt.Errorf("listed %d runs (verified: %t), expected %d: %w", len(runs), isVerified, expected, err)
	}
	for index, run := range runs {
		if length := run.Streams[0].Length; length != uint64(getSegmentCount()) {
			return fmt.Errorf("run %q has %d segments, expected %d", run.Name, length, getSegmentCount())
		}
		if index%50 == 0 {
			if err := reader.ReadStream(ctx, run.Streams[0].GetRange(), func(quorum.Segment, quorum.Position) error { return nil }); err != nil {
				return err
			}
		}
	}
	return nil
}
