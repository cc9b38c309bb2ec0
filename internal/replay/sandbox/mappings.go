package sandbox

import (
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"

	"reprise/internal/capture/checkpoint"
)

// ListMappings returns the mappings of the process that has innerID inside the sandbox, in order of address.
func (s *Sandbox) ListMappings(innerID int) ([]checkpoint.ListedMapping, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", s.FindHostID(innerID)))
	if err != nil {
		return nil, fmt.Errorf("list the mappings of a replayed process: %w", err)
	}
	return checkpoint.ParseMappings(string(content)), nil
}

// IsRangeInaccessible reports whether the process that has hostID maps all of [start, end) anonymously with PROT_NONE.
func IsRangeInaccessible(hostID int, start, end uint64) bool {
	process, err := procfs.NewProc(hostID)
	if err != nil {
		return false
	}
	mappings, _ := process.ProcMaps() // there are none after an error
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return uint64(mapping.StartAddr) <= start && end <= uint64(mapping.EndAddr) && mapping.Inode == 0 &&
			*mapping.Perms == procfs.ProcMapPermissions{Private: true}
	})
}

// ReadMemory calls read with a reader of the process that has innerID inside the sandbox.
func (s *Sandbox) ReadMemory(innerID int, read func(*checkpoint.MemoryReader) error) error {
	hostID := s.FindHostID(innerID)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", hostID))
	if err != nil {
		return err
	}
	defer memory.Close()
	pageMap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", hostID))
	if err != nil {
		return err
	}
	defer pageMap.Close()
	return read(&checkpoint.MemoryReader{Memory: memory, PageMap: pageMap, MaxSize: checkpoint.MaxMemorySize})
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
