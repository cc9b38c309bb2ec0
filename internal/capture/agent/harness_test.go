package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/ring/ringtest"
	"reprise/internal/capture/segment"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// generousTimeout is the timeout of whatever is expected to succeed.
const generousTimeout = time.Minute

// knownHostFileName is the only file of an idle agent's spool.
const knownHostFileName = ".known_host"

var storeNames = []string{"store1", "store2", "store3"}

// harness is a real agent and real stores. The test process writes the rings.
type harness struct {
	*testcluster.Cluster
	t        *testing.T
	settings config.Agent
	stores   *quorum.Client
}

// startHarness runs the test in parallel with others. agentSettings are lines of the [agent] table.
func startHarness(t *testing.T, agentSettings ...string) *harness {
	t.Helper()
	t.Parallel()
	h := &harness{Cluster: testcluster.Start(t, "[agent]\n"+strings.Join(agentSettings, "\n")), t: t}
	h.settings, h.stores = h.LoadConfig().Agent, h.dialStores(config.ClientName)
	return h
}

func (h *harness) dialStores(identityName string) *quorum.Client {
	stores, err := quorum.DialCluster(h.LoadConfig(), identityName)
	h.requireNoError(err)
	h.t.Cleanup(stores.Close)
	return stores
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) killStores() {
	for _, name := range storeNames {
		h.KillNode(name)
	}
}

func (h *harness) flushRun(run string) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), generousTimeout)
	defer cancel()
	h.requireNoError(admission.Flush(ctx, h.settings.SocketPath, run))
}

func (h *harness) listSpool(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(h.settings.SpoolDirectory, pattern))
	return slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == knownHostFileName })
}

// waitUntilSpoolIsEmpty follows a flush, which does not wait for the removal of a file that was still being written.
func (h *harness) waitUntilSpoolIsEmpty() {
	h.t.Helper()
	testcluster.WaitUntil(h.t, "the spool is empty", func() bool { return len(h.listSpool("*")) == 0 && h.readMetrics()["spool_bytes"] == 0 })
}

// readMetrics returns the samples of the agent's endpoint by name and labels.
func (h *harness) readMetrics() map[string]float64 {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + h.settings.MetricsAddress + "/metrics")
	h.requireNoError(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	h.requireNoError(err)
	samples := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		samples[strings.TrimPrefix(name, "reprise_agent_")], _ = strconv.ParseFloat(value, 64)
	}
	return samples
}

// testScript is an admitted script and the record of what its root wrote.
type testScript struct {
	event.Script
	ringPath  string
	mapping   ring.Mapping
	writer    *ringtest.Writer
	workload  *ringtest.Workload
	written   []event.Event
	isDropped []bool
}

func (h *harness) newClient() admission.Client {
	return admission.Client{SocketPath: h.settings.SocketPath, SpoolDirectory: h.settings.SpoolDirectory, AdmissionTimeout: h.settings.AdmissionTimeout.Duration}
}

func (h *harness) tryAdmit(run string) (*testScript, error) {
	s := &testScript{Script: event.Script{Run: run, Name: "script"}}
	var err error
	if s.ringPath, err = h.newClient().Admit(&s.Script); err != nil {
		return s, err
	}
	if s.mapping, err = ring.Map(s.ringPath); err != nil {
		return s, err
	}
	h.t.Cleanup(func() { h.requireNoError(s.mapping.Unmap()) })
	s.writer, s.workload = ringtest.NewRootWriter(s.mapping), ringtest.NewWorkload(uint64(s.ID[0])<<8|uint64(s.ID[1]))
	s.written, s.isDropped = []event.Event{s.writer.Start(nil, os.Getpid())}, []bool{false}
	return s, nil
}

func (h *harness) admitScript(run string) *testScript {
	h.t.Helper()
	s, err := h.tryAdmit(run)
	h.requireNoError(err)
	return s
}

func (s *testScript) writeEvent(e event.Event) (isWritten bool) {
	isWritten = s.writer.WriteEvent(&e)
	s.written, s.isDropped = append(s.written, e.Clone()), append(s.isDropped, !isWritten)
	return isWritten
}

// writeRequests reports whether the last event was written.
func (s *testScript) writeRequests(count int) (isWritten bool) {
	for range count {
		for _, e := range s.workload.GenerateRequest() {
			e.Time = 0
			isWritten = s.writeEvent(e)
		}
	}
	return isWritten
}

func (s *testScript) writeEnd() { s.writeEvent(event.Event{Kind: event.KindEnd}) }

// waitUntilDurable returns once the ring's checkpoint covers all that s has written.
func (h *harness) waitUntilDurable(s *testScript) {
	testcluster.WaitUntil(h.t, "the ring is released", func() bool {
		reader, err := ring.NewReader(s.mapping)
		h.requireNoError(err)
		return reader.ListProcesses()[0].GetPosition() == s.writer.GetPosition()
	})
}

// savedRun is what the stores hold of a run.
type savedRun struct {
	scripts        map[event.ScriptID]event.Script
	metadata       []segment.Metadata
	events         map[event.ProcessKey]map[uint64]event.Event
	duplicateCount int
	chainedCount   int
}

func (h *harness) readRun(name string) *savedRun {
	h.t.Helper()
	listing, err := h.stores.GetRun(h.t.Context(), name)
	h.requireNoError(err)
	return h.readStreams(listing.Streams...)
}

func (h *harness) decodeEntry(chain *segment.Chain, stored quorum.Segment) (*segment.Segment, error) {
	var decoder segment.Decoder
	header, body, err := decoder.DecodeEntry(chain, stored.Metadata, stored.Data)
	if err != nil {
		return nil, err
	}
	h.requireNoError(header.LoadTemplate(func(hash event.Hash) ([]byte, error) { return h.readBlob(hash[:]), nil }))
	return decoder.DecodeRanges(header, body)
}

func (h *harness) readStreams(streams ...quorum.Object) *savedRun {
	h.t.Helper()
	saved := &savedRun{scripts: map[event.ScriptID]event.Script{}, events: map[event.ProcessKey]map[uint64]event.Event{}}
	for _, stream := range streams {
		isRegistered := map[event.ScriptID]bool{}
		var chain segment.Chain
		h.requireNoError(h.stores.ReadStream(h.t.Context(), stream.GetRange(), func(stored quorum.Segment, _ quorum.Position) error {
			decoded, err := h.decodeEntry(&chain, stored)
			if err != nil {
				return err
			}
			if decoded.IsChained() {
				saved.chainedCount++
			}
			return saved.addSegment(decoded, isRegistered)
		}))
	}
	return saved
}

func (r *savedRun) addSegment(decoded *segment.Segment, isRegistered map[event.ScriptID]bool) error {
	r.metadata = append(r.metadata, decoded.Metadata)
	for _, script := range decoded.Scripts {
		r.scripts[script.ID], isRegistered[script.ID] = script, true
	}
	for index, summary := range decoded.Ranges {
		if !isRegistered[summary.Key.Script] {
			return fmt.Errorf("a range of script %s precedes its registration", summary.Key.Script)
		}
		if r.events[summary.Key] == nil {
			r.events[summary.Key] = map[uint64]event.Event{}
		}
		for _, e := range decoded.Events[index] {
			if previous, exists := r.events[summary.Key][e.Index]; exists && previous.Kind != e.Kind {
				return fmt.Errorf("event %d was saved with kinds %d and %d", e.Index, previous.Kind, e.Kind)
			} else if exists {
				r.duplicateCount++
			}
			r.events[summary.Key][e.Index] = e
		}
	}
	return nil
}

func (r *savedRun) getRootEvents(s *testScript) map[uint64]event.Event {
	return r.events[event.ProcessKey{Script: s.ID, Number: event.RootProcess}]
}

// checkScript requires that each written event from firstIndex on is saved, and each dropped one is in an exact gap.
func (h *harness) checkScript(saved *savedRun, s *testScript, firstIndex int) {
	h.t.Helper()
	events := saved.getRootEvents(s)
	for index := uint64(firstIndex); index < uint64(len(s.written)); {
		e, exists := events[index]
		if !exists || s.isDropped[index] != (e.Kind == event.KindGap) || e.Kind != event.KindGap && !reflect.DeepEqual(e, s.written[index]) {
			h.t.Fatalf("event %d of %d (dropped: %v) is saved as %+v, expected %+v", index, len(s.written), s.isDropped[index], e, s.written[index])
		}
		gap, _ := event.FindGap(&e, 0)
		for ; e.Kind == event.KindGap && index < e.GetNextIndex(); index++ {
			if s.written[index].Kind == event.KindEntry {
				gap.AccessCount--
			}
			if !s.isDropped[index] {
				h.t.Fatalf("event %d was written, but is in a gap", index)
			}
		}
		if index = e.GetNextIndex(); gap.AccessCount != 0 {
			h.t.Fatalf("the gap at event %d miscounts its accesses by %d", e.Index, gap.AccessCount)
		}
	}
}

// finishScript ends s and checks that all of it is saved.
func (h *harness) finishScript(s *testScript) *savedRun {
	h.t.Helper()
	s.writeEnd()
	h.flushRun(s.Run)
	saved := h.readRun(s.Run)
	h.checkScript(saved, s, 0)
	return saved
}

func (h *harness) readBlob(hash []byte) []byte {
	h.t.Helper()
	if len(hash) != len(quorum.Hash{}) {
		h.t.Fatalf("the reference has %d bytes, expected a hash", len(hash))
	}
	var content bytes.Buffer
	h.requireNoError(h.stores.ReadBlob(h.t.Context(), quorum.Hash(hash), &content))
	return content.Bytes()
}
