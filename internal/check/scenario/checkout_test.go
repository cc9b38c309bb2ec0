package scenario

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryDeployedDirectoryOfACheckoutIsFound(t *testing.T) {
	const job, library = "import locks\nupdate()\nreport()\n", "def hold():\n  acquire()\n  release()\n"
	const edited, rewritten, packages = library + "  expire()\n", "hold = None\n", "/usr/lib/python3/dist-packages"
	const cached = ""
	installedPath := filepath.Join(t.TempDir(), "site-packages", "net", "locks.py")
	if err := errors.Join(os.MkdirAll(filepath.Dir(installedPath), 0o700),
		os.WriteFile(installedPath, []byte(library), 0o600)); err != nil {
		t.Fatal(err)
	}
	jobs := map[string]string{"/opt/jobs/a.py": job, "/opt/jobs/b.py": job}
	for name, test := range map[string]struct {
		recorded, local map[string]string
		// expected has the files besides those of jobs, unless the error has expectedError.
		expected      map[string]string
		expectedError string
	}{
		"library elsewhere": {
			recorded: map[string]string{"/srv/lib/locks.py": library},
			local:    map[string]string{"common/locks.py": edited, "common/new.py": "x"},
			expected: map[string]string{"/srv/lib/locks.py": edited, "/srv/lib/new.py": "x"},
		},
		"installed package with a rewritten module": {
			recorded: map[string]string{packages + "/net/locks.py": library, packages + "/net/api.py": job},
			local:    map[string]string{"src/net/locks.py": rewritten, "src/net/api.py": job},
			expected: map[string]string{packages + "/net/locks.py": rewritten},
		},
		"installed package that is all rewritten": {
			recorded: map[string]string{packages + "/net/locks.py": library},
			local:    map[string]string{"src/net/locks.py": rewritten}, expectedError: packages + "=",
		},
		"installed module that was loaded from its cache": {
			recorded: map[string]string{"/usr/local/lib/python3.11/dist-packages/locks.py": cached},
			local:    map[string]string{"src/locks.py": edited}, expectedError: "dist-packages=",
		},
		"cached module that this machine has, in a directory of another name": {
			recorded: map[string]string{installedPath: cached},
			local:    map[string]string{"src/locks.py": edited}, expected: map[string]string{installedPath: edited},
		},
		"rewritten shell library of a system package": {
			recorded: map[string]string{"/usr/share/net/locks.sh": library},
			local:    map[string]string{"common/locks.sh": rewritten}, expectedError: "/usr/share/net=",
		},
		"rewritten installed module in a directory of another name": {
			recorded: map[string]string{packages + "/net/locks.py": library},
			local:    map[string]string{"src/locks.py": "def hold(key):\n  pass\n"}, expectedError: packages + "/net=",
		},
		"cached module that this machine lacks, in a directory of another name": {
			recorded: map[string]string{
				packages + "/net/locks.py": cached, packages + "/net/__pycache__/locks.cpython-311.pyc": "\xda\x04hold\x72",
			},
			local: map[string]string{"src/locks.py": edited}, expectedError: packages + "/net=",
		},
		"namesakes of cached modules": {
			recorded: map[string]string{"/usr/lib/python3.11/types.py": cached, packages + "/a/util/__init__.py": cached},
			local:    map[string]string{"src/types.py": rewritten, "src/util/__init__.py": rewritten},
		},
		"unrelated namesakes": {
			recorded: map[string]string{"/etc/hosts": "127.0.0.1 localhost\n", packages + "/redis/lock.py": library},
			local:    map[string]string{"inventory/hosts": "core-1\n", "tests/lock.py": rewritten},
		},
		"virtual environment": {
			recorded: map[string]string{packages + "/redis/lock.py": library},
			local:    map[string]string{"venv/lib/python3.11/site-packages/redis/lock.py": edited},
		},
		"rewritten library": {
			recorded: map[string]string{"/srv/lib/locks.py": library},
			local:    map[string]string{"common/locks.py": rewritten}, expectedError: "/srv/lib=",
		},
		"two versions": {
			recorded: map[string]string{"/srv/lib/locks.py": library},
			local:    map[string]string{"new/locks.py": edited, "old/locks.py": library}, expectedError: "/old",
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, recorded := t.TempDir(), &Scenario{originals: map[string][][]byte{}}
			recorded.Scripts = append(recorded.Scripts, recordedScript{}.Script)
			maps.Copy(test.recorded, jobs)
			for path, content := range test.recorded {
				recorded.originals[path] = [][]byte{append([]byte(nil), content...)}
			}
			test.local["bin/a.py"], test.local["bin/b.py"] = job, job
			for path, content := range test.local {
				if err := os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700); err != nil {
					t.Fatal(err)
				}
				if err := os.WriteFile(filepath.Join(root, path), []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			contents, actual := map[string][]byte{}, map[string]string{}
			err := recorded.readSource(t.Context(), root, contents, &Edit{})
			if (err != nil) != (test.expectedError != "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("the error is %v, expected %q", err, test.expectedError)
			}
			for path, content := range contents {
				if string(content) != test.recorded[path] {
					actual[path] = string(content)
				}
			}
			if !maps.Equal(actual, test.expected) {
				t.Errorf("the edit is %q, expected %q", actual, test.expected)
			}
		})
	}
}
