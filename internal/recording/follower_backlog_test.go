package recording

import (
	"context"
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

// slowBuilder is behind until it has had sliceCount time slices.
type slowBuilder struct {
	FileBuilder
	sliceCount int
	onSlice    func() error
}

func (*slowBuilder) SetStableHandler(func(context.Context) error) {}

func (b *slowBuilder) ExtendUntil(ctx context.Context, log event.Log, _ time.Time) (time.Duration, error) {
	if err := b.onSlice(); err != nil {
		return 0, err
	}
	if b.sliceCount--; b.sliceCount > 0 {
		return time.Minute, nil
	}
	return 0, b.Extend(ctx, log)
}

// startLateFollower returns a follower whose file "counted" is behind, and whose file "quick" is not.
func (r *growingRun) startLateFollower() (*Follower, *slowBuilder) {
	follower, slow := r.newFollower(), &slowBuilder{sliceCount: 4, onSlice: func() error { return nil }}
	quick := &followedFile{FollowedFile: FollowedFile{"quick", follower.files[0].NewBuilder}, follower: follower}
	follower.files[0].NewBuilder = func(file *os.File) (FileBuilder, error) {
		slow.FileBuilder = &countingBuilder{file: file}
		return slow, nil
	}
	follower.files = append(follower.files, quick)
	r.saveEvents(func() int { return 10 })
	r.extendWindows(follower)
	requireEqual(r.t, "backlog", follower.getBacklog(), time.Minute)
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
	var second, packOnly event.Hash
	hasFile := func(id event.Hash, name string) bool {
		return hasRecord(run.listRun(), getDerivedRecordPrefix(id, name))
	}
	hasPack := func(id event.Hash) bool { return hasRecord(run.listRun(), getPackRecordPrefix(id)) }
	slow.onSlice = func() error {
		switch slow.sliceCount {
		case 3:
			requireEqual(t, "early parts", hasPack(first) && hasFile(first, "quick") && !hasFile(first, "counted"), true)
			second, packOnly = run.requestRecording(follower, ""), run.requestRecording(follower, packOnlySuffix)
		case 2:
			requireEqual(t, "later requests", hasPack(second) && hasFile(second, "quick") && hasPack(packOnly), true)
		}
		return nil
	}
	requireNoError(t, follower.publishRequests(run.ctx))
	requireEqual(t, "slices used", slow.sliceCount <= 0, true)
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
	slow.onSlice = func() error { return expected }
	requireEqual(t, "error", errors.Is(follower.publishRequests(run.ctx), expected), true)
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
