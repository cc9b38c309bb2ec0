package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestImportKeepsTheOtherRunsOfEarlierImports(t *testing.T) {
	t.Parallel()
	cluster, colleague, path := testcluster.Start(t), testcluster.New(t), filepath.Join(t.TempDir(), "file.reprise")
	others := []string{"first@edit", "second@edit", "third@audit"}
	for _, qualified := range append(others, "push@nightly") {
		name, run, _ := strings.Cut(qualified, "@")
		cluster.RequireSuccess("record", "--required", "--run", run, "--name", name, "--", "echo", "output of "+name)
	}
	for _, flags := range []string{
		"-p push -p first@edit", "-p push -p second@edit -p third@audit", "-p push", "-p push -p first@edit",
	} {
		cluster.RequireSuccess(append([]string{"export", "nightly", "-o", path}, strings.Fields(flags)...)...)
		colleague.RequireSuccess("import", path)
	}
	if imports := colleague.RequireSuccess("ls", "--json"); strings.Count(imports, "\n") != 1 {
		t.Fatalf("the imports are %s, expected one", imports)
	}
	for _, qualified := range others {
		name, _, _ := strings.Cut(qualified, "@")
		output := colleague.RequireSuccess("replay", "nightly", "-p", "push", "-p", qualified)
		if !strings.Contains(output, "output of "+name) {
			t.Errorf("the replay of %s prints %q, expected its output", qualified, output)
		}
	}
}
