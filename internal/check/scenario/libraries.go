package scenario

import (
	"os"
	"regexp"
	"strings"
	"sync"
)

type libraryPatterns struct{ source, standard, knownClient, sleep, busyLoop *regexp.Regexp }

var getLibraryPatterns = sync.OnceValue(func() *libraryPatterns {
	return &libraryPatterns{
		source:   regexp.MustCompile(`\.(?:py|[cm]?js|pm|rb|sh|bash|tcl)$`),
		standard: regexp.MustCompile(`/lib/python[\d.]+/|/perl(?:-base)?/|/ruby/\d|/tcl[\d.]+/`),
		// These repeat a request only until a deadline, or as often as an argument of the script says.
		knownClient: regexp.MustCompile(`-packages/(?:redis|urllib3|requests|psycopg2?|pymysql|paramiko|ncclient)/`),
		sleep:       regexp.MustCompile(`(?i)sleep|setTimeout|setInterval|\.wait\(|select\W+undef`),
		busyLoop:    regexp.MustCompile(`(?i)\b(?:retry|retries|tries|attempts)\b`),
	}
})

// findPollingLibrary returns the first of paths that is an installed source in which a loop may poll, or "".
// isBusy means that the loop need not sleep. No text is trusted to show that such a loop is endless.
func findPollingLibrary(paths []string, isBusy bool) string {
	patterns := getLibraryPatterns()
	for _, path := range paths {
		isStandard := patterns.standard.MatchString(path) && !strings.Contains(path, "-packages/")
		if !getInstalledPattern().MatchString(path) || !patterns.source.MatchString(path) || isStandard ||
			patterns.knownClient.MatchString(path) {
			continue
		}
		content, _ := os.ReadFile(path) // the scripts could not read it either
		if patterns.sleep.Match(content) || isBusy && patterns.busyLoop.Match(content) {
			return path
		}
	}
	return ""
}
