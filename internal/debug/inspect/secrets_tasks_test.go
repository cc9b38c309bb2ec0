package inspect_test

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/task"
)

// countingRunner runs every task locally, and claims to have other machines.
type countingRunner struct{ taskCount atomic.Int64 }

func (r *countingRunner) CountRemoteCores() int { return 1 }

func (r *countingRunner) RunTask(ctx context.Context, sent *task.Task) ([]byte, error) {
	r.taskCount.Add(1)
	return task.RunLocally(ctx, sent)
}

func TestSecretsFromTasksEqualThoseOfEachRecording(t *testing.T) {
	log := eventtest.NewLog()
	first, second := log.AddScript("first", "10.0.0.1"), log.AddScript("second", "10.0.0.2")
	third := log.AddScript("third", "10.0.0.2")
	for range 3 { // so that the processes of a script have other numbers in a task than in the builder
		for _, parent := range []*eventtest.Process{first, second} {
			child := parent.ForkChild().ExecProgram("login", "--token=SECRET-child")
			addLogins(child)
			addLogins(child.ForkChild())
			parent.WaitChild(child.ExitProcess(0))
		}
	}
	third.ConnectSocket(3, "10.0.0.2:5001", "10.0.0.9:23").ReceivePayload(3, "Welcome\n").ReceivePayload(3, "to sw1\n")
	third.ForkChild().ReceivePayload(3, "Password: ").SendPayload(3, "SECRET-inherited\r\n").ExitProcess(0)
	addLogins(first)
	endTime := first.ExitProcess(0).Events[len(first.Events)-1].Time

	runner := &countingRunner{}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		file, err := os.Create(filepath.Join(t.TempDir(), "secrets"))
		if err != nil {
			t.Fatal(err)
		}
		builder := inspect.NewSecretsBuilder(file)
		for now := int64(0); now < endTime+40*eventtest.TimeStep; now += (1 + random.Int64N(20)) * eventtest.TimeStep {
			prefix, ctx := log.CopyPrefix(func(string) int64 { return now }), task.WithRunner(t.Context(), runner)
			if random.IntN(5) == 0 { // the other machines are lost
				ctx = t.Context()
			}
			var expected bytes.Buffer
			builder.SetTaskEventCount(1)
			size, err := builder.Finish(ctx, prefix)
			err = cmp.Or(err, inspect.WriteSecrets(t.Context(), prefix, &expected))
			if content, _ := os.ReadFile(file.Name()); err != nil || !bytes.Equal(content[:size], expected.Bytes()) {
				t.Fatalf("seed %d: secrets at %d are %q with error %v, expected %q", seed, now, content, err, expected.Bytes())
			}
			if random.IntN(5) == 0 { // a successor takes over
				state, err := builder.SaveState(t.Context())
				builder.Close()
				builder = inspect.NewSecretsBuilder(file)
				if err = cmp.Or(err, builder.RestoreState(t.Context(), prefix, state)); err != nil {
					t.Fatalf("seed %d: failover at time %d: %v", seed, now, err)
				}
			}
		}
		builder.Close()
		_ = file.Close()
	}
	if runner.taskCount.Load() == 0 {
		t.Error("no task has run")
	}
}
