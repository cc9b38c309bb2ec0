package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Mapping is one mapping of a replayed process, as the kernel lists it.
type Mapping struct {
	Start, End, Protection uint64
	// Offset is that of Start in the file at Path. An anonymous mapping has no Path.
	Offset uint64
	Path   string
	// IsWiped and IsOmitted say that a fork does not copy the content: MADV_WIPEONFORK and MADV_DONTFORK.
	IsWiped, IsOmitted bool
}

// ListMappings returns the mappings of the process that has innerID inside the sandbox, in order of address.
func (s *Sandbox) ListMappings(innerID int) ([]Mapping, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", s.FindHostID(innerID)))
	if err != nil {
		return nil, fmt.Errorf("list the mappings of a replayed process: %w", err)
	}
	return parseMappings(string(content)), nil
}

func parseMappings(content string) (mappings []Mapping) {
	for line := range strings.Lines(content) {
		if flags, isFlagLine := strings.CutPrefix(line, "VmFlags:"); isFlagLine && len(mappings) > 0 {
			last, names := &mappings[len(mappings)-1], strings.Fields(flags)
			last.IsWiped, last.IsOmitted = slices.Contains(names, "wf"), slices.Contains(names, "dc")
		}
		if line[0] >= 'A' && line[0] <= 'Z' { // a field of the last mapping
			continue
		}
		var mapping Mapping
		var permissions, device, inode string
		const requiredCount = 6
		if count, _ := fmt.Sscanf(line, "%x-%x %s %x %s %s %s", &mapping.Start, &mapping.End, &permissions, &mapping.Offset, &device, &inode, &mapping.Path); count < requiredCount {
			continue
		}
		for _, letter := range permissions {
			mapping.Protection |= map[rune]uint64{'r': unix.PROT_READ, 'w': unix.PROT_WRITE, 'x': unix.PROT_EXEC}[letter]
		}
		mappings = append(mappings, mapping)
	}
	return mappings
}

// MeasureMemory returns the share of the process that has hostID in the memory that it maps, or 0 if that is unknown.
func MeasureMemory(hostID int) uint64 {
	const pageTableRatio = 512
	process, err := procfs.NewProc(hostID)
	if err != nil {
		return 0
	}
	usage, _ := process.ProcSMapsRollup() // it is zero after an error
	return usage.Pss + usage.Rss/pageTableRatio
}
