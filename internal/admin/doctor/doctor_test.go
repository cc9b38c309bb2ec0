package doctor

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
)

func TestCheckCommand(t *testing.T) {
	directory := t.TempDir()
	writeProgram := func(name, content string, mode fs.FileMode) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
		return path
	}
	dynamicContent, err := os.ReadFile("/bin/true")
	if err != nil {
		t.Fatal(err)
	}
	staticPath := filepath.Join(directory, "static")
	if output, err := exec.Command("gcc", "-static", "-o", staticPath, writeProgram("static.c", "int main(void) { return 0; }", 0o600)).CombinedOutput(); err != nil {
		t.Fatalf("gcc: %v: %s", err, output)
	}
	for program, expected := range map[string]string{
		"sh": "can be recorded",
		writeProgram("env", "#!/usr/bin/env -S A=1 sh -e\n", 0o700):         "/sh can be recorded",
		writeProgram("nested", "#! "+staticPath+" -x\n", 0o700):             "static can be recorded",
		writeProgram("cycle", "#!"+directory+"/cycle\n", 0o700):             "too many levels",
		writeProgram("crlf", "#!/bin/sh\r\n", 0o700):                        "carriage return",
		writeProgram("text", "echo\n", 0o700):                               "/bin/sh can be recorded",
		writeProgram("truncated", string(dynamicContent[:100]), 0o700):      "invalid ELF file",
		writeProgram("setuid", string(dynamicContent), 0o700|fs.ModeSetuid): "setuid",
		writeProgram("binary", "\x00\x01", 0o700):                           "neither an ELF file nor",
		writeProgram("data", "#!/bin/sh\n", 0o600):                          "permission denied",
		"/proc/self/exe": "can be recorded",
		"reprise-absent": "not found",
	} {
		finding := CheckCommand([]string{program})
		if !strings.Contains(finding.Detail, expected) || (finding.Status == StatusOK) != strings.HasSuffix(expected, "can be recorded") {
			t.Errorf("%s: %+v, expected %q", program, finding, expected)
		}
	}
}

func TestCheckRingDirectory(t *testing.T) {
	for expected, agent := range map[string]config.Agent{
		StatusOK:      {RingDirectory: "/dev/shm/absent/rings"},
		StatusWarning: {RingDirectory: "/dev/shm", RingQuota: 1024 * config.TiB},
		StatusFailed:  {RingDirectory: "/proc"},
	} {
		if finding := CheckRingDirectory(agent); finding.Status != expected {
			t.Errorf("%+v, expected %s", finding, expected)
		}
	}
}

func TestCheckCommandLooksAtWhatTheCommandStarts(t *testing.T) {
	directory := t.TempDir()
	setuidPath, sharedMemoryPath, scriptPath := filepath.Join(directory, "setuid"), filepath.Join(directory, "shm"), filepath.Join(directory, "script")
	compile := exec.Command("sh", "-ec", `cp /bin/true "$0"; chmod u+s "$0"
		echo '#include <sys/shm.h>
		int main(void) { return !shmat(0, 0, 0); }' | gcc -x c -o "$1" -
		printf '#!/bin/sh\nif A=1 %s; then :; fi\n' "$0" >"$2"; chmod +x "$2"`, setuidPath, sharedMemoryPath, scriptPath)
	if output, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, testCase := range []struct {
		argv     []string
		status   string
		expected string
	}{
		{[]string{"timeout", "-s", "KILL", "5", "nice", setuidPath}, StatusFailed, "setuid"},
		{[]string{scriptPath}, StatusWarning, "setuid"},
		{[]string{"sh", scriptPath}, StatusWarning, "setuid"},
		{[]string{"sh", "-c", "echo | " + sharedMemoryPath}, StatusWarning, "System V shared memory"},
		{[]string{"sh", "-c", "echo " + setuidPath}, StatusOK, "can be recorded"},
	} {
		if finding := CheckCommand(testCase.argv); finding.Status != testCase.status || !strings.Contains(finding.Detail, testCase.expected) {
			t.Errorf("%q: %+v, expected %v and %q", testCase.argv, finding, testCase.status, testCase.expected)
		}
	}
}
