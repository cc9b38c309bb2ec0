// Package launch describes the command that `reprise record` is about to become, and executes it
// in the process state that record inherited.
//
// record must be invisible to the command, but the Go runtime changes signal actions, the signal mask
// and closed descriptors as it starts, and crashes under low resource limits. So the binary's entry
// point (entry.go) runs first: it saves that state and raises the soft limits, or executes the command
// unrecorded if a hard limit is too low. Exec restores the state just before execve (inherited.go).
package launch

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// ResolveCommand finds the file and arguments to execute as execvp(3) does: it searches
// PATH, and gives a text file without a "#!" line to the shell.
func ResolveCommand(argv []string) (path string, resolvedArgv []string, err error) {
	path, err = FindExecutable(argv[0])
	if err != nil {
		return "", nil, err
	}
	if isPlainText(path) {
		const shell = "/bin/sh"
		return shell, append([]string{shell, path}, argv[1:]...), nil
	}
	return path, argv, nil
}

// FindExecutable searches PATH as execvp(3) does.
func FindExecutable(name string) (string, error) {
	if _, hasPath := os.LookupEnv("PATH"); !hasPath && !strings.Contains(name, "/") {
		for _, directory := range []string{"/bin", "/usr/bin"} { // glibc's default
			if path, err := exec.LookPath(filepath.Join(directory, name)); err == nil {
				return path, nil
			}
		}
	}
	path, err := exec.LookPath(name)
	if errors.Is(err, exec.ErrDot) {
		err = nil // PATH names the current directory
	}
	return path, err
}

func isPlainText(path string) bool {
	const sampleSize = 256
	file, err := os.Open(path)
	if err != nil {
		return false // it may be executable without being readable
	}
	defer file.Close()
	sample, err := io.ReadAll(io.LimitReader(file, sampleSize))
	return err == nil && !bytes.HasPrefix(sample, []byte("#!")) && !bytes.Contains(sample, []byte{0})
}
