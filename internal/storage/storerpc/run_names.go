package storerpc

import (
	"regexp"
	"sync"
	"time"
)

const generatedTimeLayout = "-20060102-150405"

var getGeneratedSuffixPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^-\d{8}-\d{6}-[a-z2-7]{6}$`)
})

func getNameSuffix(name string) string {
	return name[max(len(name)-len(generatedTimeLayout+"-abcdef"), 0):]
}

// IsGeneratedRunName reports whether name has the form of the unique names that `reprise record` gives by default.
func IsGeneratedRunName(name string) bool {
	return getGeneratedSuffixPattern().MatchString(getNameSuffix(name))
}

// ParseGeneratedRunName returns the second in which the script of such a run has started, by its name.
func ParseGeneratedRunName(name string) (startTime time.Time, isGenerated bool) {
	if !IsGeneratedRunName(name) {
		return time.Time{}, false
	}
	startTime, err := time.Parse(generatedTimeLayout, getNameSuffix(name)[:len(generatedTimeLayout)])
	return startTime, err == nil
}
