package indexfile

import (
	"slices"
	"sort"
)

// blocksPerSection is the number of blocks in a section of the order log, the unit in which
// a query selects the part that it reads.
const blocksPerSection = 16

// sectionProgress is the highest access of one process that the order log names up to the
// end of a section.
type sectionProgress struct {
	Section, LastAccess uint32
}

// ProgressTable holds, by process, the sections that have an instruction of that process.
type ProgressTable []FlatSlice[sectionProgress]

// AddAccess records that a save or wait in the block at blockIndex names an access.
func (t ProgressTable) AddAccess(blockIndex int, process, accessNumber uint32) {
	sections, section := &t[process], uint32(blockIndex/blocksPerSection)
	switch last := len(*sections) - 1; {
	case last < 0:
		*sections = append(*sections, sectionProgress{section, accessNumber})
	case (*sections)[last].Section != section:
		*sections = append(*sections, sectionProgress{section, max((*sections)[last].LastAccess, accessNumber)})
	default:
		(*sections)[last].LastAccess = max((*sections)[last].LastAccess, accessNumber)
	}
}

// FindBlocks returns the blocks [first, end) that contain every path from the Entry of before
// to the Entry of after. The log is in topological order, so a path lies between its ends.
func (t ProgressTable) FindBlocks(before, after AccessID) (first, end int) {
	from, to := t[before.Process], t[after.Process]
	fromIndex := slices.IndexFunc(from, func(progress sectionProgress) bool { return uint64(progress.LastAccess) >= before.Number })
	if fromIndex < 0 || len(to) == 0 {
		return 0, 0
	}
	toIndex := sort.Search(len(to)-1, func(index int) bool { return uint64(to[index].LastAccess) > after.Number })
	return int(from[fromIndex].Section) * blocksPerSection, int(to[toIndex].Section+1) * blocksPerSection
}
