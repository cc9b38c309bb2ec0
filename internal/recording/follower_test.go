package recording

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/growing"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

// countingBuilder writes a block for each event of the first process, so its stable prefix grows with the run.
type countingBuilder struct {
	file *os.File
	size int64
	// restoredSize is the size in the state from which the builder continues.
	restoredSize int64
	// extendErr, if not nil, is the result of Extend.
	extendErr error
}

const countedBlockSize = followedChunkSize / 50

func encodeCountedFile(eventCount uint64) (content []byte) {
	for index := range eventCount {
		content = append(binary.LittleEndian.AppendUint64(content, index), make([]byte, countedBlockSize-8)...)
	}
	return content
}

func (b *countingBuilder) Extend(_ context.Context, log event.Log) error {
	if b.extendErr != nil {
		return b.extendErr
	}
	content := encodeCountedFile(log.ListProcesses()[0].EventCount)
	if int64(len(content)) < b.size {
		return growing.ErrDeclined
	}
	_, err := b.file.WriteAt(content[b.size:], b.size)
	b.size = int64(len(content))
	return err
}

func (b *countingBuilder) Finish(ctx context.Context, log event.Log) (int64, error) {
	err := b.Extend(ctx, log)
	return b.size, err
}

func (b *countingBuilder) SaveState(context.Context) ([]byte, error) {
	return binary.AppendVarint(nil, b.size), nil
}

func (b *countingBuilder) RestoreState(_ context.Context, _ event.Log, state []byte) error {
	b.size, _ = binary.Varint(state)
	b.restoredSize = b.size
	return nil
}

func (b *countingBuilder) GetStableSize() int64 { return b.size }
func (b *countingBuilder) Close()               {}

// growingRun saves the streams of a few scripts piece by piece.
type growingRun struct {
	*fixture
	scripts     []*eventtest.Process
	streams     []*recordingtest.StreamBuilder
	savedCounts []int
}

const growingRunName = "growing"

func newGrowingRun(t *testing.T) *growingRun { return startFixture(t).addGrowingRun() }

func (f *fixture) addGrowingRun() *growingRun {
	run, log := &growingRun{fixture: f}, eventtest.NewLog()
	for index := range 3 {
		script := recordingtest.NewScript(log, fmt.Sprint("script", index), 30, 1)
		run.scripts, run.savedCounts = append(run.scripts, script), append(run.savedCounts, 0)
		run.streams = append(run.streams, (&recordingtest.StreamBuilder{Name: script.Name}).AddScript(script))
	}
	return run
}

func (r *growingRun) saveEvents(getCount func() int) {
	for index, script := range r.scripts {
		next := min(r.savedCounts[index]+getCount(), len(script.Events))
		r.SaveStream(growingRunName, r.streams[index].AddEvents(script, r.savedCounts[index], next, 3))
		r.savedCounts[index] = next
	}
}

func (r *growingRun) newFollower() *Follower {
	files := []FollowedFile{{Name: "counted", NewBuilder: func(file *os.File) (FileBuilder, error) { return &countingBuilder{file: file}, nil }}}
	follower, err := NewFollower(r.newCatalog(), growingRunName, files, slog.New(slog.DiscardHandler))
	requireNoError(r.t, err)
	r.t.Cleanup(func() { _ = follower.Close() })
	return follower
}

func (r *growingRun) extendWindows(follower *Follower) {
	run, err := r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	requireNoError(r.t, follower.extendWindows(r.ctx, run, time.Now()))
}

func (r *growingRun) sealRun() Hash {
	summary, err := r.newCatalog().SealRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	return summary.Recording
}

// requireEvents compares the events of a recording with the first savedCounts of each script.
func (r *growingRun) requireEvents(opened *Recording, savedCounts []int) {
	for index, script := range r.scripts {
		events := readEvents(r.t, opened, index)
		if savedCounts[index] < len(script.Events) {
			requireEqual(r.t, "kind of the last event", events[len(events)-1].Kind, event.KindGap)
			events = events[:len(events)-1]
		}
		requireSameEvents(r.t, events, script.Events[:savedCounts[index]])
	}
}

func requireCountedFile(t testing.TB, opened *Recording) {
	t.Helper()
	published, err := opened.OpenPublishedFile(t.Context(), "counted")
	requireNoError(t, err)
	if content, err := io.ReadAll(published); err != nil || !bytes.Equal(content, encodeCountedFile(opened.processes[0].EventCount)) {
		t.Fatalf("the published file differs, with error %v", err)
	}
}

func TestFollowerPublishesWhatAReaderWouldBuild(t *testing.T) {
	t.Parallel()
	run, random := newGrowingRun(t), rand.New(rand.NewPCG(1, 2))
	saveSome := func() { run.saveEvents(func() int { return 1 + random.IntN(20) }) }
	follower := run.newFollower()
	follower.maxWindowSize = 500 // so that an extension has several windows
	for round := range 8 {
		saveSome()
		run.extendWindows(follower)
		saveSome()
		id, savedCounts, isOvertaken := run.sealRun(), append([]int(nil), run.savedCounts...), round%3 == 1
		if isOvertaken { // the follower has packed further events when the request arrives
			saveSome()
			run.extendWindows(follower)
		}
		switch round {
		case 3:
			run.StopStore(0)
		case 5: // another store takes over
			follower = run.newFollower()
		}
		requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
		catalog := run.newCatalog()
		opened := run.openRecording(catalog, id.String())
		run.requireEvents(opened, savedCounts)
		if !isOvertaken {
			requireCountedFile(t, opened)
		}
		readSize, _ := catalog.GetRepackProgress()
		requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)
	}
}

func TestReaderAsksTheFollowerAndBuildsWhatIsLost(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	run.saveEvents(func() int { return 60 })
	run.extendWindows(follower)
	run.saveEvents(func() int { return 10 })
	unanswered := run.openRecording(run.newCatalog(), growingRunName)
	requireEqual(t, "whether the pack is local without a follower", unanswered.pack.Load().File != nil, true)

	ctx, cancel := context.WithCancel(run.ctx)
	result := make(chan error)
	go func() { result <- follower.FollowRun(ctx) }()
	run.saveEvents(func() int { return 10 })
	catalog := run.newCatalog()
	catalog.timeouts.follower, catalog.timeouts.publication = time.Hour, time.Hour
	opened := run.openRecording(catalog, growingRunName)
	requireEqual(t, "whether the pack is local", opened.pack.Load().File != nil, false)
	published, err := opened.OpenPublishedFile(run.ctx, "counted")
	requireNoError(t, err)
	cancel()
	requireEqual(t, "result of the follower", errors.Is(<-result, context.Canceled), true)

	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	requireNoError(t, run.client.RemoveObjects(run.ctx, ListWindows(listed)))
	run.WaitUntilReplicated() // the third store may still serve the windows
	run.requireEvents(opened, run.savedCounts)
	if _, err := io.ReadAll(published); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error of reading a removed window is %v, expected %v", err, os.ErrNotExist)
	}
}

func TestFollowerRemovesTheWindowsThatNoRecordingUses(t *testing.T) {
	t.Parallel()
	for exitCode := range 2 {
		run := &growingRun{fixture: startFixture(t)}
		run.SaveRun(growingRunName, exitCode)
		lost, follower := run.newFollower(), run.newFollower()
		run.extendWindows(lost)
		run.extendWindows(follower)
		run.sealRun()
		listRun := func() *quorum.Run {
			listed, err := run.client.GetRun(run.ctx, growingRunName)
			requireNoError(t, err)
			return listed
		}
		requireEqual(t, "windows", len(ListWindows(listRun())), 2)
		follower.noteRequests(listRun())
		requireNoError(t, follower.publishRequests(run.ctx))
		requireNoError(t, follower.removeUnusedWindows(run.ctx, listRun(), ListWindows(listRun())))
		requireEqual(t, "remaining windows", len(ListWindows(listRun())), exitCode)
	}
}

func TestWindowThatIsSavedAfterRemovalIsGarbageUnderAReusedName(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	run.saveEvents(func() int { return 60 })
	manifest, err := follower.catalog.fetchManifest(run.ctx, event.Hash(run.sealRun()))
	requireNoError(t, err)
	_, err = follower.extendPack(run.ctx, manifest)
	requireNoError(t, err)
	requireNoError(t, run.newCatalog().RemoveRun(run.ctx, growingRunName, false))
	run.SaveRun(growingRunName, 1)
	requireNoError(t, follower.savePackWindows(run.ctx))
	run.extendWindows(run.newFollower())

	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	garbage, err := run.newCatalog().SelectGarbage(run.ctx, listed, nil)
	requireNoError(t, err)
	var names []string
	for _, selected := range garbage {
		names = append(names, selected.Name)
	}
	requireEqual(t, "garbage", names, follower.packWindows.names)
}

// After a failover two streams have the same events, and the longer one supplies them.
func TestFollowerKeepsEventsWhoseSupplyingStreamChanges(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	run.scripts = run.scripts[:1]
	follower, script := run.newFollower(), run.scripts[0]
	resent := (&recordingtest.StreamBuilder{Name: "resent"}).AddScript(script)
	run.saveEvents(func() int { return 20 })
	run.SaveStream(growingRunName, resent.AddEvents(script, 0, 10, 3))
	run.extendWindows(follower)
	run.SaveStream(growingRunName, resent.AddEvents(script, 10, 30, 3))
	id := run.sealRun()
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	catalog := run.newCatalog()
	run.requireEvents(run.openRecording(catalog, id.String()), []int{30})
	readSize, _ := catalog.GetRepackProgress()
	requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)
}

func TestReaderOfThePackAloneCostsTheFollowerNoFile(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower, catalog := run.startFollower(), run.newCatalog()
	catalog.timeouts.follower, catalog.options.RequestsOnlyPack = time.Hour, true
	catalog.timeouts.publication = time.Hour
	id := run.sealRun()
	run.saveEvents(func() int { return 5 }) // the last recording of a run that may have failed is published unasked
	ctx, cancel := context.WithCancel(run.ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	following.Go(func() { _ = follower.FollowRun(ctx) })
	opened := run.openRecording(catalog, id.String())
	requireEqual(t, "whether the pack is local", opened.pack.Load().File != nil, false)
	requireEqual(t, "whether the files were requested", hasRecordNamed(run.listRun(), repackPrefix+opened.ID.String()), false)
	requireEqual(t, "whether a file is published", hasRecord(run.listRun(), derivedPrefix), false)
	requireCountedFile(t, run.openRecording(catalog, growingRunName))
}

// After an agent's restart two streams have the same events, and the longer one supplies them.
