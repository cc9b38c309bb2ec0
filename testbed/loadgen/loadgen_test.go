package loadgen

import (
	"strings"
	"testing"
	"time"

	"reprise/testbed/driver"
)

func TestRunChecksAnswersWithNewData(t *testing.T) {
	t.Run("sequential", func(t *testing.T) { checkChecksumsDiffer(t, 1) })
	t.Run("pipelined", func(t *testing.T) { checkChecksumsDiffer(t, 16) })
}

func checkChecksumsDiffer(t *testing.T, pipelineDepth int) {
	workload := Workload{ProcessCount: 3, RequestCount: 500, KeyCount: 50, AccessRate: 50000, AccessCPU: time.Microsecond, PeerInterval: 7, StoreCount: 2,
		PipelineDepth: pipelineDepth}
	generator, err := Build(t.Context(), workload)
	if err != nil {
		t.Fatal(err)
	}
	defer generator.Close()
	result, err := generator.Run(t.Context(), func(_ string, script driver.Command) driver.Command { return script })
	if err != nil {
		t.Fatal(err)
	}
	checksums := map[string]bool{}
	for _, script := range result.Scripts {
		checksums[strings.Fields(script.Stdout)[2]] = true
	}
	if len(checksums) != workload.ProcessCount {
		t.Errorf("got %d distinct checksums, expected %d", len(checksums), workload.ProcessCount)
	}
}

func TestRunDetectsMissingIncrements(t *testing.T) {
	generator, err := Build(t.Context(), Workload{ProcessCount: 1, RequestCount: 1, KeyCount: 1, StoreCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer generator.Close()
	_, err = generator.Run(t.Context(), func(string, driver.Command) driver.Command {
		return driver.Command{Arguments: []string{"echo", "1000 5 0"}}
	})
	if expected := "add up to 0, expected 5"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("Run returned %v, expected an error that contains %q", err, expected)
	}
}
