package replay_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
)

func TestEditOfACachedModuleIsNotIgnored(t *testing.T) {
	const module = "import os\nprint('old')\nos.write(os.open('/dev/null', os.O_WRONLY), b'mtu 1500')\n"
	const loadByPath = "import importlib.machinery, sys\n" +
		"exec(importlib.machinery.SourceFileLoader('m', sys.path[0] + '/NAME').get_code('m'))\n"
	for name, testCase := range map[string]struct {
		fileName, main string
		usesPrefix     bool
	}{
		"import":          {"netlib.py", "import netlib\n", false},
		"cache prefix":    {"netlib.py", "import netlib\n", true},
		"dot in the name": {"net.v2.py", loadByPath, false},
		"other extension": {"site.conf", loadByPath, false},
		"copied cache": {"netlib.py", "import netlib, os, sys\npath = sys.modules['netlib'].__cached__\n" +
			"if os.path.exists(path): open(path, 'rb').read()\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			modulePath := writeFile(t, filepath.Join(directory, testCase.fileName), module)
			mainPath := writeFile(t, filepath.Join(directory, "main.py"), strings.ReplaceAll(testCase.main, "NAME", testCase.fileName))
			argv := []string{python, "-ES", mainPath}
			if testCase.usesPrefix {
				argv = []string{python, "-ESX", "pycache_prefix=" + t.TempDir(), mainPath}
			}
			requireNoError(t, exec.Command(argv[0], argv[1:]...).Run())
			log, _ := shimtest.Record(t, argv...)
			replayCopy := func(keepsCache bool, oldText, newText string) *replayer {
				copied := filepath.Join(t.TempDir(), "copy")
				requireNoError(t, exec.Command("cp", "-a", directory, copied).Run())
				writeFile(t, filepath.Join(copied, filepath.Base(modulePath)), strings.Replace(module, oldText, newText, 1))
				if !keepsCache {
					requireNoError(t, os.RemoveAll(filepath.Join(copied, "__pycache__")))
				}
				sources, err := edit.ParseSources([]string{directory + "=" + copied}, nil)
				requireNoError(t, err)
				return startReplay(t, log, replay.Options{Sources: sources})
			}
			for _, keepsCache := range []bool{true, false} {
				replayCopy(keepsCache, "1500", "9000").requireStatus(t, replay.StatusDiverged)
				for _, text := range []string{"old", "new"} {
					session := replayCopy(keepsCache, "old", text)
					if output := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)).Stdout; output != text+"\n" {
						t.Errorf("with keepsCache=%t the output is %q, expected %q", keepsCache, output, text)
					}
				}
			}
		})
	}
}

// The script uses a cache beside its source as Python 2 does.
func TestEditBehindAnAdjacentCacheIsNotIgnored(t *testing.T) {
	t.Parallel()
	const script = `import os, sys
path = sys.argv[1] + "/settings.py"
try:
    text = open(path + "c").read()
except FileNotFoundError:
    text = open(path).read()
    try: os.unlink(path + "c")
    except OSError: pass
os.write(os.open("/dev/null", os.O_WRONLY), text.split()[0].encode())`
	directory := t.TempDir()
	writeFile(t, directory+"/settings.py", "12")
	writeFile(t, directory+"/settings.pyc", "12")
	log, _ := shimtest.Record(t, python, "-IS", "-c", script, directory)
	requireStatusOfEdits(t, log, directory, "settings.py", "12 # a comment", "4094")
}

func TestEditBelowALinkedWorkingDirectoryIsNotIgnored(t *testing.T) {
	t.Parallel()
	const script = "import os\nos.write(os.open('/dev/null', os.O_WRONLY), b'vlan 12')\n"
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.MkdirAll(directory+"/releases/5/bin", 0o700),
		os.Symlink("releases/5", directory+"/current")))
	writeFile(t, directory+"/current/bin/push.py", script)
	log, _ := shimtest.Record(t, "sh", "-c", `cd "$0/current/bin" && exec `+python+` -IS push.py`, directory)
	requireStatusOfEdits(t, log, directory+"/current", "bin/push.py", script+"# a comment",
		strings.Replace(script, "12", "99", 1))
}

// requireStatusOfEdits serves directory with each of two contents of the file name.
func requireStatusOfEdits(t *testing.T, log *shimtest.Log, directory, name, equalContent, otherContent string) {
	t.Helper()
	for content, expected := range map[string]replay.Status{
		equalContent: replay.StatusReproduced, otherContent: replay.StatusDiverged,
	} {
		checkout := t.TempDir()
		requireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(checkout, name)), 0o700))
		writeFile(t, filepath.Join(checkout, name), content)
		sources, err := edit.ParseSources([]string{directory + "=" + checkout}, nil)
		requireNoError(t, err)
		startReplay(t, log, replay.Options{Sources: sources}).requireStatus(t, expected)
	}
}
