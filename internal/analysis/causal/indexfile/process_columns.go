package indexfile

import "reprise/internal/base/parallel"

// storedMetadata is the metadata block. Root lacks its processes, since gob would take microseconds for each.
type storedMetadata struct {
	Root      Metadata
	Processes processColumns
}

// processColumns has a column for each field of ProcessMetadata.
type processColumns struct {
	Spans                                       FlatSlice[Span]
	HasRefutedEdges                             FlatSlice[byte]
	EdgeBlocks                                  listColumn[EdgeBlock]
	EdgeCounts                                  listColumn[EdgeCount]
	MovedGates                                  listColumn[StoredGate]
	BackwardSources, BlockPeriods, OpenRequests listColumn[uint32]
	Sections                                    listColumn[Section]
	ResumePoints                                listColumn[ResumePoint]
}

// listColumn has the length of one list of each process, and all their elements.
type listColumn[T any] struct {
	Counts FlatSlice[uint32]
	Values FlatSlice[T]
}

// boundColumn copies one field of all processes into a column, or back. load reports whether the column is valid.
type boundColumn struct {
	store func([]ProcessMetadata)
	load  func([]ProcessMetadata) bool
}

func bindColumn[T any](column *listColumn[T], getList func(*ProcessMetadata) *FlatSlice[T]) boundColumn {
	store := func(processes []ProcessMetadata) {
		totalCount := 0
		column.Counts = make([]uint32, len(processes))
		for index := range processes {
			column.Counts[index] = uint32(len(*getList(&processes[index])))
			totalCount += int(column.Counts[index])
		}
		column.Values = make([]T, 0, totalCount)
		for index := range processes {
			column.Values = append(column.Values, *getList(&processes[index])...)
		}
	}
	load := func(processes []ProcessMetadata) bool {
		values := column.Values
		for index, count := range column.Counts {
			if index >= len(processes) || int(count) > len(values) {
				return false
			} else if count > 0 {
				*getList(&processes[index]), values = values[:count:count], values[count:]
			}
		}
		return len(column.Counts) == len(processes) && len(values) == 0
	}
	return boundColumn{store, load}
}

func (c *processColumns) listColumns() []boundColumn {
	return []boundColumn{
		bindColumn(&c.EdgeBlocks, func(m *ProcessMetadata) *FlatSlice[EdgeBlock] { return &m.EdgeBlocks }),
		bindColumn(&c.EdgeCounts, func(m *ProcessMetadata) *FlatSlice[EdgeCount] { return &m.EdgeCounts }),
		bindColumn(&c.MovedGates, func(m *ProcessMetadata) *FlatSlice[StoredGate] { return &m.MovedGates }),
		bindColumn(&c.BackwardSources, func(m *ProcessMetadata) *FlatSlice[uint32] { return &m.BackwardSources }),
		bindColumn(&c.BlockPeriods, func(m *ProcessMetadata) *FlatSlice[uint32] { return &m.BlockPeriods }),
		bindColumn(&c.OpenRequests, func(m *ProcessMetadata) *FlatSlice[uint32] { return &m.OpenRequests }),
		bindColumn(&c.Sections, func(m *ProcessMetadata) *FlatSlice[Section] { return &m.Sections }),
		bindColumn(&c.ResumePoints, func(m *ProcessMetadata) *FlatSlice[ResumePoint] { return &m.ResumePoints }),
	}
}

func newStoredMetadata(root *Metadata) *storedMetadata {
	stored := &storedMetadata{Root: *root}
	stored.Root.Processes = nil
	c := &stored.Processes
	c.Spans, c.HasRefutedEdges = make([]Span, len(root.Processes)), make([]byte, len(root.Processes))
	for index := range root.Processes {
		if c.Spans[index] = root.Processes[index].Span; root.Processes[index].HasRefutedEdges {
			c.HasRefutedEdges[index] = 1
		}
	}
	columns := c.listColumns()
	parallel.RunForEach(len(columns), func(index int) { columns[index].store(root.Processes) })
	return stored
}

// decodeMetadata takes the metadata block.
func decodeMetadata(block []byte) (*Metadata, error) {
	var stored storedMetadata
	if err := DecodeValue(block, &stored); err != nil {
		return nil, err
	}
	c, root := &stored.Processes, &stored.Root
	if len(c.HasRefutedEdges) != len(c.Spans) {
		return nil, ErrCorruptIndex
	}
	root.Processes = make([]ProcessMetadata, len(c.Spans))
	for index := range root.Processes {
		root.Processes[index].Span, root.Processes[index].HasRefutedEdges = c.Spans[index], c.HasRefutedEdges[index] != 0
	}
	for _, column := range c.listColumns() {
		if !column.load(root.Processes) {
			return nil, ErrCorruptIndex
		}
	}
	return root, nil
}
