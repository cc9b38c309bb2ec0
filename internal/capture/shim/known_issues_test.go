package shim_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func TestKnownDifferencesFromNativeSemantics(t *testing.T) {
	cluster, program := testcluster.Start(t), filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cc", "-w", "-pthread", "-o", program, "testdata/known_issues.c"))
	for name := range strings.FieldsSeq(testcluster.RequireOutput(t, cluster.NewProgramCommand(program))) {
		t.Run(name, func(t *testing.T) {
			var err error
			native := testcluster.RequireOutput(t, cluster.NewProgramCommand(program, name))
			if recorded := testcluster.RequireOutput(t, cluster.NewCommand("record", "--required", program, name)); recorded != native {
				err = fmt.Errorf("recorded output %q, native output %q", recorded, native)
			}
			knownissue.ExpectIntermittentFailure(t, strings.ReplaceAll(name, "_", "-"), "recorded output", err)
		})
	}
}
