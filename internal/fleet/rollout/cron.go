// Package rollout puts `reprise record` before a host's cron jobs and systemd services, without an edit of their commands.
package rollout

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"reprise/internal/base/atomicfile"
)

// ShellName is the file name of the shell that records each command (packaging/cron).
const ShellName = "reprise-shell"

// shellVariable names the shell that ShellName runs.
const shellVariable = "REPRISE_SHELL"

// ListCrontabs returns the crontabs of Debian's cron and of cronie.
func ListCrontabs() (paths []string) {
	for _, pattern := range []string{"/etc/crontab", "/etc/cron.d/[^.]*", "/var/spool/cron/crontabs/[^.]*", "/var/spool/cron/[^.]*"} {
		matches, _ := filepath.Glob(pattern) // the pattern is valid
		for _, path := range matches {
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// SetCrontabShell makes all jobs of a crontab start through shellPath. An empty shellPath undoes that.
func SetCrontabShell(path, shellPath string, isDryRun bool) (isChanged bool, err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return false, err
	}
	info, statErr := os.Stat(path)
	content, err := os.ReadFile(path)
	if err = errors.Join(statErr, err); err != nil {
		return false, err
	}
	edited := editCrontab(string(content), shellPath)
	if edited == string(content) || isDryRun {
		return edited != string(content), nil
	}
	return true, atomicfile.WriteWith(path, info.Mode().Perm(), func(file *os.File) error {
		if owner, isKnown := info.Sys().(*syscall.Stat_t); isKnown { // cron ignores a crontab with another owner
			if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
				return err
			}
		}
		_, err := file.WriteString(edited)
		return err
	})
}

// editCrontab only adds and removes whole lines, so undoing it restores each byte.
func editCrontab(content, shellPath string) string {
	assignment := regexp.MustCompile(`^\s*["']?(\w+)["']?\s*=\s*(.*?)\s*$`)
	var edited strings.Builder
	shell, isWrapped := "", shellPath == ""
	for line := range strings.Lines(content) {
		match, text := assignment.FindStringSubmatch(line), strings.TrimSpace(line)
		switch {
		case match != nil && match[1] == shellVariable && match[2] != shell: // someone has written it in place of a SHELL line
			line, shell, isWrapped = "SHELL="+match[2]+"\n", match[2], shellPath == ""
		case match != nil && (match[1] == shellVariable || match[1] == "SHELL" && filepath.Base(match[2]) == ShellName):
			continue
		case match != nil && match[1] == "SHELL":
			shell, isWrapped = match[2], shellPath == ""
		case match == nil && text != "" && text[0] != '#' && !isWrapped:
			if shell != "" {
				edited.WriteString(shellVariable + "=" + shell + "\n")
			}
			edited.WriteString("SHELL=" + shellPath + "\n")
			isWrapped = true
		}
		edited.WriteString(line)
	}
	return edited.String()
}
