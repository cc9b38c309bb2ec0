package lines

// layout has the offsets in the structures of one minor version of CPython on x86-64, which its patch releases keep.
type layout struct {
	// frame is the offset of the current frame in PyThreadState or, unless frameHolder is 0, in what that field points to.
	frameHolder, frame uint64
	// The fields of a frame. lastInstruction is f_lasti, prev_instr or instr_ptr.
	caller, code, lastInstruction uint64
	// indexUnit is the size in which f_lasti counts. It is 0 where a frame has a pointer, which is stored only after the dispatch.
	indexUnit uint64

	// The fields of PyCodeObject. With an indexUnit, bytecode points to a bytes object. Otherwise the instructions start there.
	flags, firstLine, fileName, lineTable, firstTraceable, bytecode uint64
	decodeLines                                                     func(table []byte, firstLine int32, lines []int32)
	// asciiData and compactData are the offsets of the characters of a string.
	asciiData, compactData uint64

	yieldOpcodes []byte
	// endForOpcode has the line of a loop, but follows its body. It is 0 before Python 3.12.
	endForOpcode byte
}

// These offsets are the same in every version. In a free-threaded build, the fields of all objects lie freeThreadedShift later.
const (
	typeOffset        = 8
	sizeOffset        = 16
	bytesDataOffset   = 32
	stringStateOffset = 32
	deallocatorOffset = 48
	freeThreadedShift = 16
)

// findLayout returns nil for a minor version of Python 3 that is not supported.
func findLayout(minorVersion int) *layout {
	old := &layout{frame: 24, caller: 24, code: 32, lastInstruction: 104, indexUnit: 1,
		flags: 36, firstLine: 40, fileName: 104, lineTable: 120, bytecode: 48, decodeLines: decodeLineIncrements,
		asciiData: 48, compactData: 72, yieldOpcodes: []byte{72, 86}}
	recent := &layout{frame: 72, caller: 8, code: 0, lastInstruction: 56,
		flags: 48, firstLine: 68, fileName: 112, lineTable: 136, decodeLines: decodeLocations, asciiData: 40, compactData: 56}
	switch minorVersion {
	case 8, 9:
		return old
	case 10:
		old.lastInstruction, old.indexUnit, old.decodeLines = 96, instructionSize, decodeLineRanges
		return old
	case 11:
		recent.frameHolder, recent.frame, recent.caller, recent.code = 56, 8, 48, 32
		recent.firstLine, recent.firstTraceable, recent.bytecode, recent.asciiData, recent.compactData = 72, 168, 184, 48, 72
		recent.yieldOpcodes = []byte{86}
	case 12:
		recent.frameHolder, recent.frame, recent.firstTraceable, recent.bytecode = 56, 0, 176, 192
		recent.yieldOpcodes = []byte{150}
		recent.endForOpcode = 4
	case 13:
		recent.firstTraceable, recent.bytecode, recent.endForOpcode = 184, 200, 11
		recent.yieldOpcodes = []byte{118}
	case 14:
		recent.firstTraceable, recent.bytecode, recent.endForOpcode = 192, 208, 9
		recent.yieldOpcodes = []byte{120}
	default:
		return nil
	}
	return recent
}
