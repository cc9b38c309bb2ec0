package recording_test

import (
	"os"
	"testing"

	"reprise/internal/debug/inspect"
	"reprise/internal/recording"
)

// BenchmarkFailureAmongManyProcesses has no causal index. The fleet-wide run has -process-count 735000.
func BenchmarkFailureAmongManyProcesses(b *testing.B) {
	recording.TimeFailureAmongManyProcesses(b, []recording.FollowedFile{{
		Name:       inspect.GetSecretsFileName(),
		NewBuilder: func(file *os.File) (recording.FileBuilder, error) { return inspect.NewSecretsBuilder(file), nil },
	}})
}
