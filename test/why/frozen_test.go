package why

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

var updatesGoldenFiles = flag.Bool("update", false, "rewrite the golden files in testdata/frozen")

// frozenExplanation is the fields of why --json that a golden file has: those that state facts, without the advice.
type frozenExplanation struct {
	Failure struct {
		Process, Description string
		Access               int
	}
	Cause struct{ Kind, Key, Channel, Description, Confidence, Evidence string }
	Steps []struct {
		Process, Text, Note string
		Access              int
		After               []struct{ From, Rule, Confidence string }
	}
	Suspects []cause
	Scripts  []string
}

// The input never varies, so a difference is a change of the analysis. TestScenarios checks fresh recordings.
func TestFrozenExportsHaveTheirGoldenExplanation(t *testing.T) {
	paths, err := filepath.Glob("testdata/frozen/*.reprise")
	if len(paths) == 0 {
		t.Fatalf("testdata/frozen has no export: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			output := runExperiments(t, testcluster.New(t), "why", path, "--json")
			encoded, err := json.MarshalIndent(testcluster.DecodeJSONLines[frozenExplanation](t, output)[0], "", " ")
			actual, goldenPath := string(encoded)+"\n", strings.TrimSuffix(path, ".reprise")+".json"
			if err == nil && *updatesGoldenFiles {
				err = os.WriteFile(goldenPath, []byte(actual), 0o644)
			}
			if err != nil {
				t.Fatal(err)
			}
			if expected, err := os.ReadFile(goldenPath); string(expected) != actual {
				t.Errorf("the result differs from %s (%v); if it is right, run with -update:\n%s", goldenPath, err, actual)
			}
		})
	}
}
