package agent_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"

	"reprise/internal/capture/agent"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
)

// startAgentInProcess replaces the agent's process, so that the race detector sees its code.
func (h *harness) startAgentInProcess() (stop func()) {
	opened, err := agent.Open(agent.Options{Stores: h.dialStores(config.AgentName), SocketPath: h.settings.SocketPath,
		RingDirectory: h.settings.RingDirectory, SpoolDirectory: h.settings.SpoolDirectory, SpoolQuota: 1 << 30, RingQuota: 1 << 20,
		AdmissionTimeout: generousTimeout, Logger: slog.New(slog.NewTextHandler(h.t.Output(), nil))})
	h.requireNoError(err)
	ctx, cancel := context.WithCancel(h.t.Context())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	h.t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

func TestConcurrentRunsShareCodeThroughOutageAndRestart(t *testing.T) {
	h := startHarness(t)
	h.StopNode(config.AgentName)
	stopAgent := h.startAgentInProcess()
	scripts := make([]*testScript, 6)
	for index := range scripts {
		scripts[index] = h.admitScript(fmt.Sprintf("run%d", index%3))
	}
	modules := map[uint64][]byte{} // by event index, which is the same in all scripts
	writeRound := func() {
		var writers sync.WaitGroup
		module := generateBytes(3000)
		modules[uint64(len(scripts[0].written))+3] = module
		for _, s := range scripts {
			writers.Go(func() {
				s.writeFileRead("module.py", module)
				s.writeMapping(t, h.Binary)
				s.writeRequests(1000)
			})
		}
		writers.Wait()
		for _, s := range scripts {
			h.waitUntilDurable(s)
		}
	}
	writeRound()
	h.killStores()
	writeRound()
	stopAgent()
	stopAgent = h.startAgentInProcess()
	writeRound()
	stopAgent()
	h.StartNodes()
	h.flushRun("*")

	binary, err := os.ReadFile(h.Binary)
	h.requireNoError(err)
	binaryHash := sha256.Sum256(binary)
	if !bytes.Equal(h.readBlob(binaryHash[:]), binary) {
		t.Error("the blob differs from the mapped file")
	}
	for _, s := range scripts {
		saved := h.readRun(s.Run)
		events := saved.getRootEvents(s)
		for index, module := range modules {
			if !bytes.Equal(h.readBlob(events[index].Buffers.Find(event.RolePayload|event.RoleReference)), module) ||
				!bytes.Equal(events[index+3].Buffers.Find(event.RoleFileContent|event.RoleReference), binaryHash[:]) {
				t.Errorf("the module of event %d or the file of event %d has the wrong blob", index, index+3)
			}
			events[index], events[index+3] = s.written[index], s.written[index+3]
		}
		h.checkScript(saved, s, 0)
	}
}
