package ring

import (
	"testing"

	"reprise/internal/fleet/config"
)

// Each start compiles the automaton while it waits for the agent.
func BenchmarkCompileExclusion(b *testing.B) {
	policy := config.Policy{Exclude: make([]config.Selector, 3)}
	for index, text := range []string{"rotate_keys*", "/opt/keys/*", "command=*--unseal*"} {
		if err := policy.Exclude[index].UnmarshalText([]byte(text)); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		states, err := CompileAutomaton(policy.BuildExclusionExpression())
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(states)), "states")
	}
}
