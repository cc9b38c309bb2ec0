package reproducers

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

var isEnabled = flag.Bool("reproducers", false, "run the scripts, which need idle cores")

// listDirectories returns the directories of the open bugs, which have an expected.txt, or those of the fixed ones.
func listDirectories(t *testing.T, isOpen bool) (directories []string) {
	t.Helper()
	scripts, err := filepath.Glob("testdata/*/*/run.sh")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		if _, err := os.Stat(filepath.Join(filepath.Dir(script), "expected.txt")); (err == nil) == isOpen {
			directories = append(directories, filepath.Dir(script))
		}
	}
	return directories
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(content))
}

// runReproducer returns the end of the output as an error if the bug shows.
func runReproducer(t *testing.T, directory string, environment ...string) error {
	t.Helper()
	const timeoutSeconds, maxReportSize = "400", 2000
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	script := filepath.Join(testcluster.GetRepositoryRoot(t), "test", "reproducers", directory, "run.sh")
	// In its own network namespace, no other test can take a port that the script has found free.
	command := exec.Command("timeout", "--kill-after=10", timeoutSeconds, "unshare", "--net", "sh", "-c", `ip link set lo up && exec bash "$0"`, script)
	command.Env = append(os.Environ(), "REPRISE="+testcluster.GetBinary(t), "PYTHONDONTWRITEBYTECODE=1")
	command.Env = append(command.Env, environment...)
	command.Stdout, command.Stderr = output, output
	if err = command.Run(); err == nil {
		return nil
	}
	report := readText(t, output.Name())
	if command.ProcessState.ExitCode() != 1 {
		t.Fatalf("the setup failed: %v\n%s", err, report)
	}
	return errors.New(report[max(len(report)-maxReportSize, 0):])
}

func skipUnlessEnabled(t *testing.T) {
	t.Helper()
	if !*isEnabled || os.Geteuid() != 0 {
		t.Skip("the scripts run only with -reproducers, as root")
	}
}

func TestFixedIssues(t *testing.T) {
	skipUnlessEnabled(t)
	for _, directory := range listDirectories(t, false) {
		for _, control := range []string{"CONTROL=0", "CONTROL=1"} {
			t.Run(filepath.Base(directory)+"/"+control, func(t *testing.T) {
				t.Parallel()
				if err := runReproducer(t, directory, control); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestKnownIssues(t *testing.T) {
	skipUnlessEnabled(t)
	for _, directory := range listDirectories(t, true) {
		name := filepath.Base(directory)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownissue.ExpectFailure(t, name, readText(t, filepath.Join(directory, "expected.txt")), runReproducer(t, directory))
		})
	}
}

func TestManualListsEachKnownIssue(t *testing.T) {
	page := readText(t, "../../docs/known-issues.md")
	for _, directory := range listDirectories(t, true) {
		if name := filepath.Base(directory); !strings.Contains(page, "`"+name+"`") {
			t.Errorf("docs/known-issues.md lacks %s", name)
		}
	}
}

func TestReadmeListsEachKnownIssue(t *testing.T) {
	listNames := func(path, pattern string) (names []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(readText(t, path), -1) {
			names = append(names, match[1])
		}
		return names
	}
	expected := listNames("../../docs/known-issues.md", "(?m)^\\| `([a-z0-9-]+)` \\|")
	if actual := listNames("../../README.md", "(?m)^- `([a-z0-9-]+)`: "); !slices.Equal(actual, expected) {
		t.Errorf("README.md lists %q, expected the issues of docs/known-issues.md in their order: %q", actual, expected)
	}
}

func TestEachKnownIssueNamesAnExistingTest(t *testing.T) {
	declarationPattern := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	isDeclared := map[string]bool{}
	for _, directory := range []string{"../../internal", "../../test", "../../testbed"} {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") {
				for _, match := range declarationPattern.FindAllStringSubmatch(readText(t, path), -1) {
					isDeclared[match[1]] = true
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	page := readText(t, "../../docs/known-issues.md")
	rows := regexp.MustCompile("(?m)^\\| `([^`]+)` .*\\| (.+) \\|$").FindAllStringSubmatch(page, -1)
	if len(rows) == 0 {
		t.Fatal("docs/known-issues.md has no table of known issues")
	}
	for _, row := range rows {
		if !isDeclared[strings.Trim(row[2], "`")] {
			t.Errorf("the last column of %s in docs/known-issues.md is %q, which is not the name of a test", row[1], row[2])
		}
	}
}
