package agent

// The kernel attaches an AppArmor profile by the path that it executes. This file lists those paths for
// client/record_labels.c, which leaves their programs to the kernel.

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
	"reprise/internal/fleet/config"
)

const (
	profileDirectory = "/sys/kernel/security/apparmor/policy/profiles"
	profileInterval  = 2 * time.Second
)

// publishProfiles does nothing on a host without AppArmor, or if the attachments are still those of previous.
func (a *Agent) publishProfiles(previous string) (expression string) {
	entries, err := os.ReadDir(profileDirectory)
	if err != nil {
		return previous
	}
	alternatives := []string{`\x00`} // which no path starts with
	for _, entry := range entries {
		readValue := func(name string) string {
			content, _ := os.ReadFile(filepath.Join(profileDirectory, entry.Name(), name)) // it may be unloaded
			return strings.TrimSuffix(string(content), "\n")
		}
		if attachment := findAttachment(readValue("attach"), readValue("name")); attachment != "" {
			alternatives = append(alternatives, translateAttachment(attachment))
		}
	}
	expression = fmt.Sprintf(`%c(?:%s)\x00%c`, config.QueryFile, strings.Join(alternatives, "|"), config.QueryEnd)
	if expression == previous {
		return previous
	}
	states, err := ring.CompileAutomaton(expression)
	if err == nil {
		content, _ := binary.Append(nil, binary.LittleEndian, states) // the type has a fixed size
		err = atomicfile.WriteUnsynced(filepath.Join(a.options.RingDirectory, ring.ProfilesName), content, 0o644)
	}
	a.logIfFailed("cannot list the programs with an AppArmor profile, which they lack if they are recorded", err)
	return expression
}

func (a *Agent) watchProfiles(ctx context.Context, expression string) {
	for retry.SleepFor(ctx, profileInterval) == nil {
		expression = a.publishProfiles(expression)
	}
}

// findAttachment returns the glob of the programs that get a profile, or "". For a profile that an older parser has
// compiled, the kernel shows none. Such a profile is named after its program by convention.
func findAttachment(attachment, name string) string {
	if attachment == "<unknown>" {
		if attachment = name; !strings.HasPrefix(name, "/") {
			return "/**/" + name
		}
	}
	if strings.HasPrefix(attachment, "/") || strings.HasPrefix(attachment, "{") || strings.HasPrefix(attachment, "@") {
		return attachment
	}
	return ""
}

// translateAttachment returns a regular expression for a glob of apparmor.d(5). A variable matches any text, and a
// class of characters any character.
func translateAttachment(glob string) string {
	var expression strings.Builder
	depth := 0
	for glob != "" {
		part, size := fmt.Sprintf(`\x%02x`, glob[0]), 1
		switch {
		case strings.HasPrefix(glob, "**"):
			part, size = `[^\x00]*`, 2
		case strings.HasPrefix(glob, "@{") && strings.Contains(glob, "}"):
			part, size = `[^\x00]*`, strings.Index(glob, "}")+1
		case glob[0] == '*':
			part = `[^\x00/]*`
		case glob[0] == '?':
			part = `[^\x00/]`
		case glob[0] == '[' && strings.Contains(glob, "]"):
			part, size = `[^\x00]`, strings.Index(glob, "]")+1
		case glob[0] == '{':
			part, depth = "(?:", depth+1
		case glob[0] == ',' && depth > 0:
			part = "|"
		case glob[0] == '}' && depth > 0:
			part, depth = ")", depth-1
		case glob[0] == '\\' && len(glob) > 1:
			part, size = fmt.Sprintf(`\x%02x`, glob[1]), 2
		}
		expression.WriteString(part)
		glob = glob[size:]
	}
	return expression.String() + strings.Repeat(")", depth)
}
