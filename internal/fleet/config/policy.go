package config

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"

	"reprise/internal/base/cmdline"
	"reprise/internal/base/glob"
)

// Policy decides which scripts 'reprise record' records, so that a canary or a
// rollback edits one file and no launcher.
type Policy struct {
	Enabled bool `toml:"enabled"`
	// Include, unless it is empty, lists the only scripts to record. Exclude overrides it.
	Include []Selector `toml:"include"`
	Exclude []Selector `toml:"exclude"`
	// Percentage samples runs by a hash of their name. All hosts therefore make the same
	// choice for a run, and raising the percentage never deselects one.
	Percentage float64 `toml:"percentage"`
	// LinkSudo records what a script runs through sudo, su or runuser, or as another user, as a step of that script.
	// See journal/privileged-children.md.
	LinkSudo bool `toml:"link_sudo"`
}

// Script is the subject of a Policy.
type Script struct {
	Run     string
	Name    string
	Host    string
	Command []string
	// WorkingDirectory is empty if it is unknown.
	WorkingDirectory string
}

// FindSkipReason returns the reason to run script unrecorded, or "" if it is to be recorded.
func (p *Policy) FindSkipReason(script Script) string {
	matchesScript := func(selector Selector) bool { return selector.matchScript(script) }
	if !p.Enabled {
		return "recording.enabled is false"
	}
	names := p.listFileNames(script)
	excludesScript := func(selector Selector) bool {
		matchesName := func(name string) bool { return selector.matchScript(Script{Name: name}) }
		return matchesScript(selector) || selector.matchPath(script) || selector.field == "name" && slices.ContainsFunc(names, matchesName)
	}
	if index := slices.IndexFunc(p.Exclude, excludesScript); index >= 0 {
		return fmt.Sprintf("recording.exclude lists %q", p.Exclude[index])
	}
	if len(p.Include) > 0 && !slices.ContainsFunc(p.Include, matchesScript) {
		return "no entry of recording.include matches"
	}
	digest := sha256.Sum256([]byte(script.Run))
	if percentile := float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32) * 100; percentile >= p.Percentage {
		return fmt.Sprintf("run %q is outside the sample of recording.percentage = %v", script.Run, p.Percentage)
	}
	return ""
}

// Selector is written FIELD=GLOB, where FIELD is name, run, host or command. A GLOB
// alone selects by name. The command is its arguments joined by spaces, and * matches slashes too.
type Selector struct {
	field string
	glob  string
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Selector) UnmarshalText(text []byte) error {
	field, pattern, hasField := strings.Cut(string(text), "=")
	if !hasField {
		field, pattern = "name", field
	}
	s.field, s.glob = strings.ToLower(strings.TrimSpace(field)), strings.TrimSpace(pattern)
	if _, isKnown := (Script{}).getField(s.field); !isKnown {
		return fmt.Errorf("invalid selector %q: expected the field name, run, host or command before '='", text)
	}
	if _, err := glob.MatchPath(s.glob, ""); err != nil || s.glob == "" {
		return fmt.Errorf("invalid selector %q: the glob is empty or malformed", text)
	}
	return nil
}

func (s Selector) String() string { return s.field + "=" + s.glob }

func (s Selector) matchScript(script Script) bool {
	value, _ := script.getField(s.field)
	return glob.MatchText(s.glob, value)
}

// listFileNames returns the other names by which Exclude can select script, whatever its Name is:
// those of its file and of its wrappers, with and without the extension.
// Of a command line with several commands the shim excludes only those that match.
func (p *Policy) listFileNames(script Script) (names []string) {
	if len(p.Exclude) == 0 || len(script.Command) == 0 {
		return nil
	}
	found := cmdline.FindScript(script.Command)
	if found.HasOtherCommands {
		return nil
	}
	for _, file := range append(found.Wrappers, found.File) {
		names = append(names, path.Base(file), cmdline.Script{File: file}.DeriveName())
	}
	return names
}

// matchPath compares a selector of a path with each argument of the command.
// It also resolves a relative argument in the working directory, and a command without a slash in PATH.
func (s Selector) matchPath(script Script) bool {
	if !s.isPath() || len(script.Command) == 0 {
		return false
	}
	program, _ := exec.LookPath(script.Command[0]) // empty if there is none
	return s.matchScript(Script{Name: program}) || slices.ContainsFunc(script.Command, func(argument string) bool {
		if resolved := path.Join(script.WorkingDirectory, argument); !path.IsAbs(argument) && s.matchScript(Script{Name: resolved}) {
			if _, err := os.Stat(resolved); err == nil {
				return true
			}
		}
		return s.matchScript(Script{Name: argument})
	})
}

func (s Script) getField(field string) (value string, isKnown bool) {
	switch field {
	case "name":
		return s.Name, true
	case "run":
		return s.Run, true
	case "host":
		return s.Host, true
	case "command":
		return strings.Join(s.Command, " "), true
	}
	return "", false
}
