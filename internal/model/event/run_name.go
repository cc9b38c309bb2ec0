package event

import (
	"encoding/base32"
	"strings"
)

// generatedSuffixForm is how a run name that record generates ends: a date and a time (9), and six random base32 digits (x).
const generatedSuffixForm = "-99999999-999999-xxxxxx"

// IsGeneratedRunName reports whether name has the form of one that record generates for a single script. Nobody can
// predict such a name, so no other script is expected in its run. One may still join it, so this only selects what to wait for.
func IsGeneratedRunName(name string) bool {
	if len(name) < len(generatedSuffixForm) {
		return false
	}
	for index, actual := range []byte(name[len(name)-len(generatedSuffixForm):]) {
		allowed := "-"
		switch generatedSuffixForm[index] {
		case '9':
			allowed = "0123456789"
		case 'x':
			allowed = "abcdefghijklmnopqrstuvwxyz234567"
		}
		if strings.IndexByte(allowed, actual) < 0 {
			return false
		}
	}
	return true
}

// GenerateRunName returns the name of a run for s alone, which has its ID, Name and StartTime.
func (s *Script) GenerateRunName() string {
	return s.Name + s.StartTime.UTC().Format("-20060102-150405-") + s.encodeIDPrefix()
}

// HasGeneratedRun is false also if a user has chosen a name of the generated form, such as backup-20270131-021500-weekly.
func (s *Script) HasGeneratedRun() bool {
	return IsGeneratedRunName(s.Run) && strings.HasSuffix(s.Run, s.encodeIDPrefix())
}

func (s *Script) encodeIDPrefix() string {
	const digitCount = 6
	return strings.ToLower(base32.StdEncoding.EncodeToString(s.ID[:])[:digitCount])
}
