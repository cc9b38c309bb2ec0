package main

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// runWorker receives its processes, then barriers. It ends its counters only if it reproduced the recording.
func runWorker(ctx context.Context, log event.Log, address string, runsAhead, polls bool) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	central, err := newLink(connection, polls)
	if err != nil {
		return err
	}
	barriers := make([]atomic.Uint64, len(log.ListProcesses()))
	var hasQueued chan struct{} // nil if the link flushes itself
	if !polls {
		hasQueued = make(chan struct{}, 1)
		go func() {
			for range hasQueued {
				central.flush()
			}
		}()
	}
	options := replay.Options{
		Log: log, Plan: &plan.Plan{Gates: make([][]plan.Gate, len(barriers))}, RunsAhead: runsAhead, CoreCount: runtime.GOMAXPROCS(0),
		Advance: func(process int, enteredCount uint64) {
			central.queueMessage(uint32(process), enteredCount)
			select {
			case hasQueued <- struct{}{}:
			default:
			}
		},
		Control: func(process int, e *event.Event) replay.Decision {
			if barrier := barriers[process].Load(); barrier == 0 || barrier == encodeBarrier(e.Access, causal.Phase(e.Kind-event.KindEntry)) {
				return replay.Wait
			}
			return replay.Proceed
		},
	}
	runtime.GOMAXPROCS(options.CoreCount + 2) // as reprise does
	if err := central.receiveStage(func(process uint32, _ uint64) { options.Selected = append(options.Selected, int(process)) }, func() {}); err != nil {
		return err
	}
	session, err := replay.Start(options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = central.receiveStage(func(process uint32, barrier uint64) { barriers[process].Store(barrier) }, session.Wake) // an error cancels the replay
	}()
	result, err := session.Run(ctx)
	if err == nil && result.Status != replay.StatusReproduced {
		err = fmt.Errorf("the replay's status is %s", result.Status)
	}
	if err != nil {
		return err
	}
	central.endStage()
	<-ctx.Done()
	return session.Close()
}
