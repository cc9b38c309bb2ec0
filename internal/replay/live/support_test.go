package live

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
	"reprise/testbed/require"
	"reprise/testbed/services"
)

// recordedPeer is in a range reserved for documentation. No test connects to it.
const (
	recordedPeer     = "192.0.2.9:6379"
	socketDescriptor = 3
)

func addClient(log *eventtest.Log, name string) *eventtest.Process {
	localAddress := fmt.Sprint("192.0.2.1:", 40000+len(log.ListProcesses()))
	return log.AddScript(name, "192.0.2.1").ConnectSocket(socketDescriptor, localAddress, recordedPeer)
}

func encodeCommand(command string) string { return encodeArguments(strings.Fields(command)) }

func encodeArguments(arguments []string) string {
	encoded := fmt.Sprintf("*%d\r\n", len(arguments))
	for _, argument := range arguments {
		encoded += encodeBulk(argument) + "\r\n"
	}
	return encoded
}

func encodeBulk(content string) string { return fmt.Sprintf("$%d\r\n%s", len(content), content) }

func addCommand(client *eventtest.Process, command, reply string) {
	client.SendPayload(socketDescriptor, encodeCommand(command)).ReceivePayload(socketDescriptor, reply+"\r\n")
}

// newLostUpdateLog has two clients that both read an absent table and then write it.
func newLostUpdateLog() *eventtest.Log {
	log := eventtest.NewLog()
	first, second, auditor := addClient(log, "first"), addClient(log, "second"), addClient(log, "auditor")
	addCommand(first, "GET table", "$-1")
	addCommand(second, "GET table", "$-1")
	addCommand(first, "SET table acme", "+OK")
	addCommand(second, "SET table globex", "+OK")
	addCommand(auditor, "GET table", encodeBulk("globex"))
	for _, client := range []*eventtest.Process{first, second, auditor} {
		client.ExitProcess(0)
	}
	return log
}

// scratchRedis is the address of a real, empty server.
type scratchRedis string

func startRedis(t *testing.T) scratchRedis {
	t.Helper()
	servers, err := services.Start(t.Context(), services.Redis)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, servers.Stop()) })
	return scratchRedis(servers.GetVariable("REDIS"))
}

func (r scratchRedis) runCommand(t *testing.T, command string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "redis-cli", append([]string{"-u", "redis://" + string(r)}, strings.Fields(command)...)...).Output()
	requireNoError(t, err)
	return strings.TrimSpace(string(output))
}

var requireNoError = require.NoError

func newOptions(t *testing.T, log event.Log, scratch string, selected ...int) Options {
	t.Helper()
	index, err := causal.Open(t.Context(), log, causal.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, index.Close()) })
	return Options{Log: log, Index: index, Selected: selected, Routes: []string{recordedPeer + "=" + scratch}, UseInferred: true}
}

// simulateReplay stands for replay.Session: it passes the events of the selected processes
// through the stand-in. It has no gates of its own, so only the stand-in orders the requests.
func simulateReplay(t *testing.T, options Options) (*replay.Result, int, error) {
	t.Helper()
	standIn, err := Prepare(t.Context(), options)
	requireNoError(t, err)
	return runStandIn(t, standIn, options)
}

func runStandIn(t *testing.T, standIn *StandIn, options Options) (*replay.Result, int, error) {
	t.Helper()
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	var wakeups []chan struct{}
	for range options.Selected {
		wakeups = append(wakeups, make(chan struct{}, 1))
	}
	standIn.Start(ctx, func() {
		for _, wakeup := range wakeups {
			signalWakeup(wakeup)
		}
	})
	var running sync.WaitGroup
	for ordinal, processIndex := range options.Selected {
		running.Go(func() { standIn.recordFailure(standIn.walkProcess(processIndex, wakeups[ordinal])) })
	}
	running.Wait()
	result := &replay.Result{Status: replay.StatusReproduced}
	forwardedCount, err := standIn.Finish(result)
	return result, forwardedCount, err
}

func requireReproduced(t *testing.T, options Options, expectedCount int) {
	t.Helper()
	result, forwardedCount, err := simulateReplay(t, options)
	if err != nil || result.Divergence != nil || forwardedCount != expectedCount {
		t.Fatalf("forwarded %d of %d requests; error %v; divergence %#v", forwardedCount, expectedCount, err, result.Divergence)
	}
}
