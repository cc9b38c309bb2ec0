package corpus

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise/testbed/require"
)

var interpreters = map[string]string{
	".exp": "/usr/bin/expect",
	".js":  "/usr/bin/node",
	".pl":  "/usr/bin/perl",
	".py":  "/usr/bin/python3",
	".rb":  "/usr/bin/ruby",
	".sh":  "/bin/bash",
	".tcl": "/usr/bin/tclsh",
}

var (
	servicesHeader   = regexp.MustCompile(`(?m)^(?:#|//) services: (.+)$`)
	programsHeader   = regexp.MustCompile(`(?m)^(?:#|//) programs: (.+)$`)
	exitStatusHeader = regexp.MustCompile(`(?m)^(?:#|//) exit status: (\d+)$`)
)

// script is one file scripts/KIND/FILE.
type script struct {
	name               string // KIND/FILE
	arguments          []string
	services           []string
	missingPrograms    []string
	expectedExitStatus int
}

// loadScripts returns the scripts whose name matches pattern.
func loadScripts(t *testing.T, pattern string) []script {
	t.Helper()
	filter, err := regexp.Compile(pattern)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(getAbsolutePath(t, "scripts"), "*", "*"))
	require.NoError(t, err)
	var scripts []script
	for _, path := range paths {
		switch loaded := loadScript(t, path); {
		case !filter.MatchString(loaded.name):
		case len(loaded.missingPrograms) > 0:
			fmt.Printf("%s is left out: PATH lacks %v\n", loaded.name, loaded.missingPrograms)
		default:
			scripts = append(scripts, loaded)
		}
	}
	if len(scripts) == 0 {
		t.Fatalf("no script matches %q", pattern)
	}
	return scripts
}

func loadScript(t *testing.T, path string) script {
	t.Helper()
	interpreter, isKnown := interpreters[filepath.Ext(path)]
	if !isKnown {
		t.Fatalf("%s: no interpreter for extension %q", path, filepath.Ext(path))
	}
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	kind := filepath.Base(filepath.Dir(path))
	loaded := script{name: kind + "/" + filepath.Base(path), arguments: []string{interpreter, path}}
	if match := servicesHeader.FindSubmatch(source); match != nil {
		loaded.services = strings.Fields(string(match[1]))
	}
	if match := programsHeader.FindSubmatch(source); match != nil {
		loaded.missingPrograms = slices.DeleteFunc(strings.Fields(string(match[1])), func(name string) bool {
			return exec.Command(name, "--version").Run() == nil // a version manager's stub is in PATH, and fails
		})
	}
	if match := exitStatusHeader.FindSubmatch(source); match != nil {
		loaded.expectedExitStatus, err = strconv.Atoi(string(match[1]))
		require.NoError(t, err)
	}
	return loaded
}

func getAbsolutePath(t *testing.T, path string) string {
	t.Helper()
	absolutePath, err := filepath.Abs(path)
	require.NoError(t, err)
	return absolutePath
}
