package recording

import (
	"cmp"
	"context"
	"errors"
	"os"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

// slowBuilder is behind until its third time slice, which ends with err. The second ends once isReleased is closed.
type slowBuilder struct {
	FileBuilder
	isReleased chan struct{}
	sliceCount atomic.Int64
	err        error
}

func (*slowBuilder) SetStableHandler(func(context.Context) error) {}

func (b *slowBuilder) ExtendUntil(ctx context.Context, log event.Log, _ time.Time) (time.Duration, error) {
	switch b.sliceCount.Add(1) {
	case 1:
	case 2:
		select {
		case <-b.isReleased:
		case <-ctx.Done():
		}
	default:
		return 0, cmp.Or(b.err, b.Extend(ctx, log))
	}
	return time.Minute, ctx.Err()
}

// startLateFollower returns a follower whose file "counted" is behind and within a time slice, and whose file "quick"
// is not.
func (r *growingRun) startLateFollower() (*Follower, *slowBuilder) {
	follower, slow := r.newFollower(), &slowBuilder{isReleased: make(chan struct{})}
	quick := &followedFile{FollowedFile: FollowedFile{"quick", follower.files[0].NewBuilder}, follower: follower}
	follower.files[0].NewBuilder = func(file *os.File) (FileBuilder, error) {
		slow.FileBuilder = &countingBuilder{file: file}
		return slow, nil
	}
	follower.files = append(follower.files, quick)
	r.saveEvents(func() int { return 10 })
	requireNoError(r.t, follower.extendRun(r.ctx, r.listRun(), time.Now()))
	r.WaitUntil("the second time slice has begun", func() bool { return slow.sliceCount.Load() == 2 })
	return follower, slow
}

func (r *growingRun) requestRecording(follower *Follower, suffix string) event.Hash {
	r.saveEvents(func() int { return 10 })
	id := r.sealRun()
	requireNoError(r.t, r.client.PutRecord(r.ctx, growingRunName, repackPrefix+id.String()+suffix, nil))
	follower.noteRequests(r.listRun())
	return event.Hash(id)
}

func TestFileThatIsBehindHoldsUpNoOtherPublication(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower, slow := run.startLateFollower()
	first := run.requestRecording(follower, "")
	requireNoError(t, follower.serveRequests(run.ctx))
	// These arrive while the first request waits for the late file.
	second, packOnly := run.requestRecording(follower, ""), run.requestRecording(follower, packOnlySuffix)
	requireNoError(t, follower.serveRequests(run.ctx))
	hasFile := func(id event.Hash, name string) bool {
		return hasRecord(run.listRun(), getDerivedRecordPrefix(id, name))
	}
	hasPack := func(id event.Hash) bool { return hasRecord(run.listRun(), getPackRecordPrefix(id)) }
	requireEqual(t, "packs", hasPack(first) && hasPack(second) && hasPack(packOnly), true)
	run.WaitUntil("the other file is there", func() bool { return hasFile(first, "quick") && hasFile(second, "quick") })
	requireEqual(t, "late file", hasFile(first, "counted"), false)
	requireEqual(t, "done record", hasRecord(run.listRun(), repackPrefix+Hash(first).String()+doneSuffix), false)

	packSize := follower.getPackWindows().size
	run.saveEvents(func() int { return 10 })
	requireNoError(t, follower.extendRun(run.ctx, run.listRun(), time.Now()))
	requireEqual(t, "whether the newest events are packed", follower.getPackWindows().size > packSize, true)
	close(slow.isReleased)
	requireNoError(t, follower.waitForFiles(nil))
	requireEqual(t, "pending requests", len(follower.listPending()), 0)
	for _, id := range []event.Hash{first, second} {
		opened, err := run.newCatalog().OpenRecording(run.ctx, Hash(id).String())
		requireNoError(t, err)
		requireCountedFile(t, opened)
		requireNoError(t, opened.Close())
	}
}

func TestFailedTimeSliceEndsItsRequest(t *testing.T) {
	t.Parallel()
	run, expected := newGrowingRun(t), errors.New("the slice failed")
	follower, slow := run.startLateFollower()
	id := run.requestRecording(follower, "")
	requireNoError(t, follower.serveRequests(run.ctx))
	slow.err = expected
	close(slow.isReleased)
	requireEqual(t, "error", errors.Is(follower.waitForFiles(nil), expected), true)
	requireEqual(t, "done record", hasRecord(run.listRun(), repackPrefix+Hash(id).String()+doneSuffix), true)
}

func TestNormalizedManifestHasTheProcessesOfTheSealedOne(t *testing.T) {
	t.Parallel()
	for _, argument := range []string{"valid", "in\xffvalid"} {
		run := &growingRun{fixture: startFixture(t)}
		script := eventtest.NewLog().AddScript("script", "10.0.0.1", "sh")
		child := script.ForkChild().ExecProgram("echo", argument).ExitProcess(0)
		run.SaveStream(growingRunName, recordingtest.NewStream("host", script, child))
		follower := run.newFollower()
		requireNoError(t, follower.scanRun(run.ctx, run.listRun()))
		sealed, err := sealManifest(follower.sealer.buildManifest(isAlwaysLive))
		requireNoError(t, err)
		normalized, err := normalizeManifest(follower.sealer.buildManifest(isAlwaysLive))
		requireNoError(t, err)
		if actual, expected := normalized.listProcesses(), sealed.listProcesses(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("with the argument %q the processes are %+v, expected %+v", argument, actual, expected)
		}
	}
}
