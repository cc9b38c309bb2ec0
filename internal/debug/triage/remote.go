package triage

import (
	"path"
	"regexp"
	"strings"
	"sync"

	"reprise/internal/base/cmdline"
	"reprise/internal/model/event"
)

// sshErrorStatus is the wait status of an ssh that has failed itself.
const sshErrorStatus = 255 << 8

var getRemotePatterns = sync.OnceValues(func() (record, name *regexp.Regexp) {
	return regexp.MustCompile(`\breprise record\b(.*?) -- (.+)`), regexp.MustCompile(` --name[ =]['"]?([\w.-]+)`)
})

// findRemoteScript returns nil unless process is a job runner's ssh that has only passed on the exit status of
// `reprise record`. The result has the name and the command line of that remote script.
func findRemoteScript(process *event.Process) *event.Script {
	argv := process.Script.Argv
	if len(argv) == 0 || process.WaitStatus == sshErrorStatus || path.Base(cmdline.FindScript(argv).File) != "ssh" {
		return nil
	}
	recordPattern, namePattern := getRemotePatterns()
	match := recordPattern.FindStringSubmatch(strings.Join(argv, " "))
	if match == nil {
		return nil
	}
	remote := *process.Script
	remote.Argv = []string{"sh", "-c", match[2]}
	remote.Name = cmdline.FindScript(remote.Argv).DeriveName()
	if name := namePattern.FindStringSubmatch(match[1]); name != nil {
		remote.Name = name[1]
	}
	return &remote
}
