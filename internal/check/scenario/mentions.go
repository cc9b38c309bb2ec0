package scenario

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

// getThreadPattern matches the names under which languages and libraries run a function in another thread.
var getThreadPattern = sync.OnceValue(func() *regexp.Regexp {
	const sshCallbacks = `request_(?:port_forward|x11|forward_agent)|auth_interactive|set_subsystem_handler`
	return regexp.MustCompile(`(?i)thread|concurrent|executor|multiprocessing|parallel|` + sshCallbacks)
})

// getFileAgePattern matches the ways in which languages and programs get the modification time of a file.
var getFileAgePattern = sync.OnceValue(func() *regexp.Regexp {
	const programs = `-[mc]min\b|-ctime\b|-newer|\bstat\b.*%[YZyz]|\bdate\b.* (?:-r|--reference)`
	const perl = `-[MC] ?[$"']|\bstat\b.*\[(?:9|10)\]`
	return regexp.MustCompile(`(?:\b|_|get|file)mtime|(?:st_|get)ctime|LastWriteTime|` + programs + `|` + perl)
})

// matchOwnCode searches the commands, the edited files, and the other files that belong to no installed package.
func (e *Edit) matchOwnCode(pattern *regexp.Regexp) bool {
	for _, script := range e.Scripts {
		if pattern.MatchString(strings.Join(script.Argv, " ")) || pattern.Match(script.Input) {
			return true
		}
	}
	for _, host := range e.Hosts {
		for _, file := range host.Files {
			isOwn := slices.Contains(e.ChangedPaths, file.Path) || !getInstalledPattern().MatchString(file.Path)
			if isOwn && pattern.Match(file.Content[:min(len(file.Content), maxSearchedSize)]) {
				return true
			}
		}
	}
	return false
}
