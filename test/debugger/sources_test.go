package debugger_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

const systemPython = "/usr/bin/python3"

func writeFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestModulesLoadedFromBytecode(t *testing.T) {
	t.Parallel()
	const greetings, farewells = "def greet():\n    print('hello', flush=True)\n", "TEXT = 'bye'\n"
	const main = "import greetings, os\n#EDIT\nos.close(os.open('/dev/null', 0))\nimport farewells, csv, string\ngreetings.greet()\n"
	cluster, directory := testcluster.Start(t), t.TempDir()
	greetingsPath, farewellsPath := writeFile(t, directory, "greetings.py", greetings), writeFile(t, directory, "farewells.py", farewells)
	testcluster.RequireOutput(t, exec.Command(systemPython, "-m", "compileall", greetingsPath))
	testcluster.RequireOutput(t, exec.Command(systemPython, "-m", "compileall", "--invalidation-mode", "unchecked-hash", farewellsPath))
	mainPath := writeFile(t, directory, "main.py", main)
	cluster.RequireSuccess("record", "--run", "cached", "--", systemPython, mainPath)
	cluster.RequireSuccess("seal", "cached")
	if err := os.RemoveAll(directory); err != nil {
		t.Fatal(err)
	}

	t.Run("Source", func(t *testing.T) {
		outputDirectory := t.TempDir()
		cluster.RequireSuccess("source", "cached", "-o", outputDirectory)
		for path, expected := range map[string]string{greetingsPath: greetings, farewellsPath: farewells} {
			if content, err := os.ReadFile(outputDirectory + path); string(content) != expected {
				t.Errorf("%s has %q (%v), expected %q", path, content, err, expected)
			}
		}
		cluster.RequireSuccess("replay", "cached", "--source", directory+"="+outputDirectory+directory)
		requireContains(t, cluster.RequireSuccess("source", "cached", "--all", "-o", t.TempDir()), "/csv.py")
	})
	t.Run("List", func(t *testing.T) {
		outputs := runPrompt(t, cluster, "cached", "break call write", "continue", "frame 0", "list")
		requireContains(t, outputs[3], "=>    2      print('hello'")
	})
	replayEdited := func(t *testing.T, edit string) testcluster.Result {
		editedPath := writeFile(t, t.TempDir(), "main.py", strings.Replace(main, "#EDIT", edit, 1))
		return cluster.RunCommand("replay", "cached", "--source", mainPath+"="+editedPath)
	}
	t.Run("AddedImport", func(t *testing.T) {
		for edit, expected := range map[string]string{
			"import pprint; pprint.pprint({'a': 1})":                         "{'a': 1}",
			"import json; print(json.dumps({'a': 1}))":                       `{"a": 1}`,
			"import hashlib; print(hashlib.sha256().hexdigest())":            "e3b0c442",
			"import traceback; traceback.print_stack(file=os.sys.stdout)":    "line 2",
			"import decimal, datetime, logging; print(decimal.Decimal('7'))": "7",
			"import random, uuid; print(uuid.UUID(int=255))":                 "00ff",
			"import subprocess, asyncio; print(subprocess.DEVNULL)":          "-3",
			"import csv; print(csv.QUOTE_ALL + 40)":                          "41",
			"import farewells; print(farewells.TEXT)":                        "bye",
		} {
			if result := replayEdited(t, edit); result.ExitStatus != 0 || !strings.Contains(result.Stdout, expected) {
				t.Errorf("%s: exit status %d, expected 0 and %q in:\n%s%s", edit, result.ExitStatus, expected, result.Stdout, result.Stderr)
			}
		}
	})
	t.Run("OtherFilesStayUnreachable", func(t *testing.T) {
		privatePath := writeFile(t, t.TempDir(), "settings.py", "private")
		for _, path := range append(createPrivateCode(t), "/etc/passwd", "/usr/lib/python3/../../../etc/passwd", privatePath) {
			result := replayEdited(t, "print(open('"+path+"').read(), flush=True)")
			if result.ExitStatus != 1 || strings.Contains(result.Stdout, "root:") || strings.Contains(result.Stdout, "private") {
				t.Errorf("reading %s: exit status %d, expected a divergence:\n%s%s", path, result.ExitStatus, result.Stdout, result.Stderr)
			}
		}
	})
	t.Run("LibrariesAreReadOnly", func(t *testing.T) {
		library := createDirectory(t, createPublicDirectory(t), "lib/python3", 0o755)
		path := writePublicFile(t, library, "module.py", "public")
		read := "print(open('" + path + "').read(), flush=True); "
		for _, change := range []string{
			"open(P, 'w').write('x')", "open(P, 'r+').write('x')", "os.open(P, os.O_TRUNC)", "os.write(os.open(P, 0), b'x')",
			"os.open(P + 'c', os.O_CREAT)", "os.unlink(P)", "os.rename(P, P + 'c')", "os.truncate(P, 0)",
		} {
			result := replayEdited(t, read+"P = '"+path+"'; "+change)
			content, _ := os.ReadFile(path)
			entries, _ := os.ReadDir(library)
			if !strings.Contains(result.Stdout, "public") || string(content) != "public" || len(entries) != 1 {
				t.Errorf("after %s the file has %q and its directory %v:\n%s%s", change, content, entries, result.Stdout, result.Stderr)
			}
		}
	})
}

func createDirectory(t *testing.T, parent, name string, mode os.FileMode) string {
	t.Helper()
	path := filepath.Join(parent, name)
	if err := errors.Join(os.MkdirAll(path, 0o755), os.Chmod(path, mode)); err != nil {
		t.Fatal(err)
	}
	return path
}

func createPublicDirectory(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	createDirectory(t, directory, "..", 0o755)
	return directory
}

func writePublicFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := writeFile(t, directory, name, content)
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// createPrivateCode returns paths that look like those of installed code, of files whose mode lets every user read them.
func createPrivateCode(t *testing.T) (paths []string) {
	root := createPublicDirectory(t)
	createDirectory(t, root, "home", 0o700)
	for _, name := range []string{"data/notes", "home/lib/python3.11/site-packages/own.py", "lib/python3-app/own.py", "lib/keys.so"} {
		paths = append(paths, writePublicFile(t, createDirectory(t, root, filepath.Dir(name), 0o755), filepath.Base(name), "private"))
	}
	linkPath := createDirectory(t, root, "lib/python3", 0o755) + "/link.py"
	if err := os.Symlink(paths[0], linkPath); err != nil {
		t.Fatal(err)
	}
	return append(paths, linkPath)
}

func TestBytecodeUnderACachePrefix(t *testing.T) {
	t.Parallel()
	cluster, directory, prefix := testcluster.Start(t), t.TempDir(), t.TempDir()
	mainPath, modulePath := writeFile(t, directory, "main.py", "import job\n"), writeFile(t, directory, "job.py", "print('recorded')\n")
	editedPath := writeFile(t, t.TempDir(), "job.py", "import json; print(json.dumps([7]))\n")
	for _, run := range []string{"compiling", "cached"} {
		cluster.RequireSuccess("record", "--run", run, "--", systemPython, "-EX", "pycache_prefix="+prefix, mainPath)
		outputDirectory := t.TempDir()
		cluster.RequireSuccess("source", run, "-o", outputDirectory)
		if content, err := os.ReadFile(outputDirectory + modulePath); string(content) != "print('recorded')\n" {
			t.Errorf("%s: the source of job.py is %q, with the error %v", run, content, err)
		}
		requireContains(t, cluster.RequireSuccess("replay", run, "--source", modulePath+"="+editedPath), "[7]")
	}
}

func TestAddedImportInOtherKindsOfScript(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for run, testCase := range map[string]struct {
		script    string
		arguments []string
	}{
		"no-imports": {"#EDIT\nprint(1)\n", []string{"job.py"}},
		"selectors":  {"#EDIT; import selectors\nopen('/dev/null').close()\nimport subprocess\n", []string{"job.py"}},
		"module":     {"#EDIT\nprint(1)\n", []string{"-m", "job"}},
		"inline":     {"#EDIT\nimport csv\n", []string{"-c", "import job"}},
		"child":      {"import os, csv\nif os.fork(): os.wait()\nelse:\n  #EDIT\n  print(1)\n", []string{"job.py"}},
		"thread":     {"import threading\ndef run():\n  #EDIT\n  print(1)\nthreading.Thread(target=run).start()\n", []string{"job.py"}},
	} {
		record := cluster.NewCommand(append([]string{"record", "--run", run, "--", systemPython}, testCase.arguments...)...)
		record.Dir = t.TempDir()
		recordedPath := writeFile(t, record.Dir, "job.py", testCase.script)
		testcluster.RequireOutput(t, record)
		edited := strings.Replace(testCase.script, "#EDIT", "import json; print(json.dumps([7]))", 1)
		result := cluster.RunCommand("replay", run, "--source", recordedPath+"="+writeFile(t, t.TempDir(), "job.py", edited))
		if result.ExitStatus != 0 || !strings.Contains(result.Stdout, "[7]") {
			t.Errorf("%s: exit status %d:\n%s%s", run, result.ExitStatus, result.Stdout, result.Stderr)
		}
	}
}
