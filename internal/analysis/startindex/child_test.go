package startindex

import (
	"context"
	"errors"
	"os/exec"
	"testing"
)

func TestChildThatCrashesOrHangsFailsOnlyItsRequest(t *testing.T) {
	for _, script := range []string{"exit 1", "echo garbage", "exec sleep 1000"} {
		ctx, cancel := context.WithCancel(t.Context())
		startCount := 0
		examiner := &ChildExaminer{NewCommand: func() *exec.Cmd {
			if startCount++; script == "exec sleep 1000" {
				cancel()
			}
			return exec.Command("/bin/sh", "-c", script)
		}}
		for attempt := 1; attempt <= 2; attempt++ {
			if _, err := examiner.Examine(ctx, &Request{}); !errors.Is(err, errChildFailed) || startCount != attempt {
				t.Errorf("%q gives %v after %d starts, expected errChildFailed after %d", script, err, startCount, attempt)
			}
		}
		cancel()
	}
}

func FuzzDecodeRunState(f *testing.F) {
	f.Add((&runState{Groups: []Group{{Tags: []uint64{1, 2}, IsOpen: true}}}).encode())
	f.Fuzz(func(t *testing.T, value string) {
		state, err := decodeRunState(value)
		if err != nil {
			return
		}
		if again, err := decodeRunState(state.encode()); err != nil || len(again.Groups) != len(state.Groups) {
			t.Errorf("%q decodes to %+v, and its encoding to %+v and %v", value, state, again, err)
		}
	})
}
