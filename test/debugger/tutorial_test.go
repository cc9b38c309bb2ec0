package debugger_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// normalizations remove what differs between two recordings of an incident. Line numbers of code stay.
var normalizations = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`\((inferred), .*\)$`), "($1)"},
	{regexp.MustCompile(`sent first, but took effect after`), "after"},
	{regexp.MustCompile(`(allocator-[ab]|rollout):1 +execve .* (CHG-\d+).*`), "execve $2"},
	{regexp.MustCompile(`allocator-[ab]`), "allocator"},
	{regexp.MustCompile(`acme|globex`), "tenant"},
	{regexp.MustCompile(`(active|drained)-[0-9a-f]+`), "$1"},
	{regexp.MustCompile(`(\.(?:py|pl|tcl):\d+)|\d+(?:\.\d+)?(?:m?s>)?`), "#$1"},
	{regexp.MustCompile(`\s+`), " "},
}

func normalizeLine(line string) string {
	line = strings.TrimSpace(line)
	for _, normalization := range normalizations {
		line = normalization.pattern.ReplaceAllString(line, normalization.replacement)
	}
	return line
}

// testTutorial runs each command of the console blocks, and checks that it prints each line shown.
func testTutorial(t *testing.T, cluster *testcluster.Cluster) {
	text, err := os.ReadFile(filepath.Join(testcluster.GetRepositoryRoot(t), "docs", "tutorial.md"))
	if err != nil {
		t.Fatal(err)
	}
	checkedCount := 0
	for _, block := range regexp.MustCompile("(?s)```console(\n.*?)```").FindAllStringSubmatch(string(text), -1) {
		for _, example := range strings.Split(block[1], "\n$ ")[1:] {
			command, expectedOutput, _ := strings.Cut(example, "\n")
			output := testcluster.RequireOutput(t, cluster.NewProgramCommand("bash", "-c", "exec 2>&1; "+command))
			var lines []string
			for line := range strings.Lines(output) {
				lines = append(lines, normalizeLine(line))
			}
			for line := range strings.Lines(expectedOutput) {
				if expected := normalizeLine(line); expected != "" && expected != "..." && !slices.Contains(lines, expected) {
					t.Errorf("%s\ndid not print %q, but:\n%s", command, line, output)
				}
				checkedCount++
			}
		}
	}
	if checkedCount == 0 {
		t.Error("the tutorial has no console block")
	}
	requireContains(t, cluster.RequireSuccess("ls", "--failed", "--peer", "127.0.0.11"), "mtu-tuesday")
}
