package inspect_test

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/event/eventtest"
)

func TestSecretsOfAGrowingRunEqualThoseOfEachRecording(t *testing.T) {
	log := eventtest.NewLog()
	first := log.AddScript("first", "10.0.0.1", "push", "--password", "SECRET-argument")
	second := log.AddScript("second", "10.0.0.2")
	addLogins(second)
	child := first.ForkChild().ExecProgram("login", "--token=SECRET-child")
	addLogins(child)
	addLogins(first.WaitChild(child.ExitProcess(0)))
	endTime := first.ExitProcess(0).Events[len(first.Events)-1].Time
	second.ExitProcess(0)

	for _, stride := range []int64{1, 7} {
		file, err := os.Create(filepath.Join(t.TempDir(), "secrets"))
		if err != nil {
			t.Fatal(err)
		}
		builder := inspect.NewSecretsBuilder(file)
		for now := int64(0); now < endTime+20*eventtest.TimeStep; now += stride * eventtest.TimeStep {
			prefix := log.CopyPrefix(func(string) int64 { return now })
			var expected bytes.Buffer
			if err := inspect.WriteSecrets(t.Context(), prefix, &expected); err != nil {
				t.Fatal(err)
			}
			size, err := builder.Finish(t.Context(), prefix)
			content, _ := os.ReadFile(file.Name())
			if err != nil || !bytes.Equal(content[:size], expected.Bytes()) {
				t.Fatalf("secrets at time %d are %q with error %v, expected %q", now, content[:size], err, expected.Bytes())
			}
			if now/eventtest.TimeStep%3 == 0 { // a successor takes over
				state, err := builder.SaveState(t.Context())
				builder.Close()
				builder = inspect.NewSecretsBuilder(file)
				if err = cmp.Or(err, builder.RestoreState(t.Context(), prefix, state)); err != nil {
					t.Fatalf("failover at time %d: %v", now, err)
				}
			}
		}
		builder.Close()
		_ = file.Close()
	}
}
