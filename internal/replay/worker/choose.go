package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/pieces"
	"reprise/internal/replay/worker/placement"
)

const (
	// sampleBlockCount blocks of the order log cover about half a million accesses.
	sampleBlockCount = 64
	// sampleProcessCount processes give one block of events each to measure the scripts' own time.
	sampleProcessCount = 8
	// messagesPerRoundTrip paces counters. A packet costs CPU time on both ends, and a delay
	// that is small beside the network's own lets the counters of busy scripts share one.
	messagesPerRoundTrip = 4
	maxMessageInterval   = 10 * time.Millisecond
	// Below minPacedRoundTripTime, the timer costs more than the packets that it saves.
	minPacedRoundTripTime = time.Millisecond
)

// costSample is what the division of the scripts needs of the recording.
type costSample struct {
	model    placement.Model
	sequence *placement.Sequence
}

// measureCosts probes every address, sorts c.workers by speed, and samples the recording.
func (c *Coordinator) measureCosts(ctx context.Context) error {
	options, model := &c.options, &c.costs.model
	if len(c.workers) == 1 {
		return c.probeWorker(ctx, 0)
	}
	*model = placement.Model{Processes: options.Recording.ListProcesses(), SampleFraction: 1}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return runForEach(groupContext, len(c.workers), c.probeWorker) })
	group.Go(func() (err error) {
		model.ScriptTime, err = c.sampleScriptTime(groupContext)
		return err
	})
	countEdgesTo := options.Index.CountEdgesTo
	if options.Replay.RunsAhead { // no hand-off crosses the network, so only the work counts
		model.SampleGates, countEdgesTo = make([][]plan.Gate, len(model.Processes)), func(int) map[int]int { return nil }
	} else {
		group.Go(func() (err error) {
			model.SampleGates, model.SampleFraction, err = plan.SampleGates(groupContext, options.Index, options.Replay.Selected, options.UsesInferred, sampleBlockCount)
			return err
		})
	}
	c.costs.sequence = placement.NewSequence(model.Processes, options.Replay.Selected, countEdgesTo)
	if err := group.Wait(); err != nil {
		return err
	}
	slices.SortStableFunc(c.workers, func(first, second *remoteWorker) int { return cmp.Compare(second.probed.Speed, first.probed.Speed) })
	return nil
}

// divideScripts returns the shares of the first of c.workers, and their jobSpec.MessageInterval.
func (c *Coordinator) divideScripts() (shares placement.Division, messageInterval time.Duration) {
	options, model := &c.options, &c.costs.model
	if len(c.workers) == 1 {
		return placement.Division{options.Replay.Selected}, 0
	}
	if options.Replay.OrdersAccesses() && !options.Replay.RunsAhead && !options.UsesAllWorkers {
		options.Notify(fmt.Sprintf("using 1 of %d workers: with --trace or --until each access waits for the previous one, unless scripts run ahead", len(c.workers)))
		return placement.Division{options.Replay.Selected}, 0
	}
	var roundTripTime time.Duration
	model.Workers, roundTripTime = c.summarizeProbes()
	if roundTripTime >= minPacedRoundTripTime {
		messageInterval = min(roundTripTime/messagesPerRoundTrip, maxMessageInterval)
	}
	model.NetworkDelay = (roundTripTime + messageInterval) / 2
	minWorkerCount := 1
	if options.UsesAllWorkers {
		minWorkerCount = len(c.workers)
	}
	shares = model.ChooseDivision(c.costs.sequence, minWorkerCount)
	switch {
	case len(shares) == len(c.workers) || options.UsesAllWorkers:
	case len(shares) == len(replay.GroupByScript(model.Processes, options.Replay.Selected)):
		options.Notify(pieces.DescribeSpareWorkers(len(shares), len(c.workers)))
	default:
		options.Notify(fmt.Sprintf("using %d of %d workers: with a round trip of %v between them, more would not be faster",
			len(shares), len(c.workers), roundTripTime.Round(10*time.Microsecond)))
	}
	return shares, messageInterval
}

func (c *Coordinator) summarizeProbes() (workers []placement.Worker, medianRoundTripTime time.Duration) {
	roundTripTimes, coreSpeeds := make([]time.Duration, len(c.workers)), make([]float64, len(c.workers))
	for index, remote := range c.workers {
		workers = append(workers, placement.Worker{CoreCount: max(1, remote.probed.CoreCount), Speed: max(1, remote.probed.Speed)})
		roundTripTimes[index], coreSpeeds[index] = remote.probed.RoundTripTime, workers[index].Speed/float64(workers[index].CoreCount)
	}
	typicalSpeed := findMedian(coreSpeeds)
	for index := range workers {
		workers[index].Speed /= typicalSpeed
	}
	return workers, findMedian(roundTripTimes)
}

// findMedian sorts values, which must not be empty.
func findMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

func (c *Coordinator) probeWorker(ctx context.Context, ordinal int) error {
	remote, request := c.workers[ordinal], probeRequest{}
	if len(c.workers) > 1 {
		request.PeerAddress = c.workers[(ordinal+1)%len(c.workers)].address
	}
	if err := remote.call(ctx, methodProbe, jobID{}, &request, &remote.probed); err != nil {
		return err
	}
	if err := checkRevocation(ctx, *remote.principal.Load(), c.options.IsRevoked); err != nil {
		return fmt.Errorf("worker %s: %w", remote.address, err)
	}
	return nil
}

// sampleScriptTime reads the middle of some processes, chosen in proportion to their accesses.
func (c *Coordinator) sampleScriptTime(ctx context.Context) (time.Duration, error) {
	processes, selected := c.options.Recording.ListProcesses(), c.options.Replay.Selected
	var totalCount uint64
	for _, process := range selected {
		totalCount += processes[process].AccessCount
	}
	var group errgroup.Group
	batches := make([][]event.Event, sampleProcessCount)
	for index := range batches {
		position, remaining := totalCount*uint64(2*index+1)/(2*sampleProcessCount), selected
		for ; len(remaining) > 1 && position >= processes[remaining[0]].AccessCount; remaining = remaining[1:] {
			position -= processes[remaining[0]].AccessCount
		}
		group.Go(func() error {
			reader, err := c.options.Recording.OpenEventsAt(ctx, remaining[0], processes[remaining[0]].AccessCount/2)
			if err != nil {
				return err
			}
			defer reader.Close()
			if batches[index], err = reader.ReadBatch(); errors.Is(err, io.EOF) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return placement.MeasureScriptTime(batches), err
}
