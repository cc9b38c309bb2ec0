package event

import (
	"encoding/base32"
	"strings"
)

// FormatDefaultRunName returns the unique name of the run of a script that is given none.
func (s *Script) FormatDefaultRunName() string {
	return s.Name + s.StartTime.UTC().Format("-20060102-150405") + s.formatRunSuffix()
}

// HasDefaultRunName reports whether Run is a result of FormatDefaultRunName, which no other script could know.
// The suffix has 30 random bits of the script's ID, in every release.
func (s *Script) HasDefaultRunName() bool { return strings.HasSuffix(s.Run, s.formatRunSuffix()) }

func (s *Script) formatRunSuffix() string {
	const suffixLength = 6
	return "-" + strings.ToLower(base32.StdEncoding.EncodeToString(s.ID[:])[:suffixLength])
}
