package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/services"
)

const (
	commandTimeout = 3 * time.Minute // turns a hang into a failure
	python         = "/usr/bin/python3"
	scriptName     = "script" // in a run that has one script
)

// fixture is a local cluster and the servers of one test.
type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	client  driver.Client
	servers *services.Set
}

func newFixture(t *testing.T, serviceNames ...string) fixture {
	t.Helper()
	cluster := testcluster.Start(t)
	f := fixture{T: t, cluster: cluster, client: driver.Client{Binary: cluster.Binary, Home: cluster.Home}}
	var err error
	f.servers, err = services.Start(t.Context(), serviceNames...)
	f.requireNoError(err)
	t.Cleanup(f.stopServers)
	return f
}

// runSubtest runs test in parallel with its siblings, on the same cluster and servers.
func (f fixture) runSubtest(name string, test func(fixture)) {
	f.Run(name, func(t *testing.T) {
		t.Parallel()
		subtest := f
		subtest.T, subtest.cluster = t, f.cluster.WithSubtest(t)
		test(subtest)
	})
}

func (f fixture) stopServers() { f.requireNoError(f.servers.Stop()) }

func (f fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), commandTimeout)
	f.Cleanup(cancel)
	return ctx
}

func (f fixture) getPath(repositoryPath string) string {
	return filepath.Join(testcluster.GetRepositoryRoot(f), repositoryPath)
}

func (f fixture) getTestdataPath(name string) string { return f.getPath("test/e2e/testdata/" + name) }

func (f fixture) getCorpusPath(name string) string { return f.getPath("test/corpus/scripts/" + name) }

// newScript returns a command with the servers' variables and its own working directory.
func (f fixture) newScript(arguments ...string) driver.Command {
	return driver.Command{
		Arguments:   arguments,
		Directory:   f.TempDir(),
		Environment: append(f.servers.GetEnvironment(), "PYTHONPATH="+f.getPath("test/corpus/library")),
	}
}

func (f fixture) runCommand(command driver.Command) driver.Result {
	f.Helper()
	result, err := command.Run(f.newContext())
	f.requireNoError(err)
	return result
}

func (f fixture) requireSuccess(command driver.Command) driver.Result {
	f.Helper()
	result, err := command.RunSuccessfully(f.newContext())
	f.requireNoError(err)
	return result
}

// startCommand runs command in the background, and returns a function that waits for it.
func (f fixture) startCommand(command driver.Command) (wait func() driver.Result) {
	ctx, done := f.newContext(), make(chan struct{})
	var result driver.Result
	var err error
	go func() {
		defer close(done)
		result, err = command.Run(ctx)
	}()
	f.Cleanup(func() { <-done })
	return func() driver.Result {
		f.Helper()
		<-done
		f.requireNoError(err)
		return result
	}
}

// recordScript records one script, which must succeed, as the whole of run.
func (f fixture) recordScript(run string, script driver.Command) driver.Result {
	f.Helper()
	return f.requireSuccess(f.client.NewRecordCommand(run, scriptName, script))
}

// recordScripts records concurrent scripts, which must all succeed. Both maps are by script name.
func (f fixture) recordScripts(run string, scripts map[string]driver.Command) map[string]driver.Result {
	f.Helper()
	waitFunctions := map[string]func() driver.Result{}
	for name, script := range scripts {
		waitFunctions[name] = f.startCommand(f.client.NewRecordCommand(run, name, script))
	}
	results := map[string]driver.Result{}
	for name, wait := range waitFunctions {
		if results[name] = wait(); results[name].ExitStatus != 0 {
			f.Fatalf("script %s exited with %d: %s", name, results[name].ExitStatus, results[name].Stderr)
		}
	}
	return results
}

func (f fixture) replayRun(run string, flags ...string) driver.Replay {
	f.Helper()
	replay, err := f.client.Replay(f.newContext(), run, f.TempDir(), flags...)
	f.requireNoError(err)
	return replay
}

// requireReproduction replays a run that has one script.
func (f fixture) requireReproduction(run string, expected driver.Result) {
	f.Helper()
	f.requireNoError(f.replayRun(run).CheckScript(scriptName, expected))
}

func queryRows[Row any](f fixture, arguments ...string) []Row {
	f.Helper()
	rows, err := driver.Query[Row](f.newContext(), f.client, arguments...)
	f.requireNoError(err)
	return rows
}

// findSends returns the socket sends of run whose payload contains text.
func (f fixture) findSends(run, text string) []driver.DumpRow {
	f.Helper()
	return slices.DeleteFunc(queryRows[driver.DumpRow](f, "dump", "--reveal", run), func(row driver.DumpRow) bool {
		isSend := strings.HasPrefix(row.Call, "send") || strings.HasPrefix(row.Call, "write")
		return !isSend || row.Peer == "" || !bytes.Contains(row.Payload, []byte(text))
	})
}

func (f fixture) readFile(path string) string {
	f.Helper()
	contents, err := os.ReadFile(path)
	f.requireNoError(err)
	return string(contents)
}

// editSource returns the --source flag for a copy of path in which replacement replaces original.
func (f fixture) editSource(path, original, replacement string) string {
	f.Helper()
	source := f.readFile(path)
	if count := strings.Count(source, original); count != 1 {
		f.Fatalf("%s contains %q %d times, expected once", path, original, count)
	}
	editedPath := filepath.Join(f.TempDir(), filepath.Base(path))
	f.requireNoError(os.WriteFile(editedPath, []byte(strings.Replace(source, original, replacement, 1)), 0o644))
	return "--source=" + path + "=" + editedPath
}
