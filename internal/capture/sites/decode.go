package sites

import "reprise/internal/model/event"

// The opcode maps give the form of each instruction by its opcode, 16 to a line:
//
//	.  no operand bytes      m  ModRM               x  invalid, or never in an application
//	b  8-bit immediate       B  ModRM and b         t  B if ModRM selects test, and otherwise m
//	z  16 or 32 bits         Z  ModRM and z         T  Z if ModRM selects test, and otherwise m
//	w  16 bits               d  32 bits             v  16, 32 or 64 bits
//	e  24 bits               o  64 bits             p  prefix
//	r  REX prefix            >  escape to a longer opcode
const (
	oneByteMap = "" +
		"mmmmbzxxmmmmbzx>" + "mmmmbzxxmmmmbzxx" + "mmmmbzpxmmmmbzpx" + "mmmmbzpxmmmmbzpx" +
		"rrrrrrrrrrrrrrrr" + "................" + "xx>mppppzZbBxxxx" + "bbbbbbbbbbbbbbbb" +
		"BZxBmmmmmmmmmmmm" + "..........x....." + "oooo....bz......" + "bbbbbbbbvvvvvvvv" +
		"BBw.>>BZe.xx.bxx" + "mmmmxxxxmmmmmmmm" + "bbbbxxxxddxbxxxx" + "pxpp..tT..xx..mm"
	twoByteMap = "" +
		"mmmmx.xxxxx.xmxx" + "mmmmmmmmmmmmmmmm" + "xxxxxxxxmmmmmmmm" + "x.x.xxxx>x>xxxxx" +
		"mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "BBBBmmm.xxxxmmmm" +
		"dddddddddddddddd" + "mmmmmmmmmmmmmmmm" + "...mBmmm..xmBmmm" + "mmmmmmmmmmBmmmmm" +
		"mmBmBBBm........" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm"
)

// modRMForms are those that have a ModRM byte.
const modRMForms = "mBZtT"

const (
	maxInstructionSize = 15
	escapeOpcode       = event.EscapeOpcode
	operandSizePrefix  = 0x66
	addressSizePrefix  = 0x67
	boundsPrefix       = 0xf2
	repeatPrefix       = 0xf3
)

// measureInstruction returns the size of the x86-64 instruction at the start of code, and how many of its
// bytes are prefixes. size is 0 if the bytes are truncated, invalid or unlike what compilers and programmers write.
func measureInstruction(code []byte) (size, prefixSize int) {
	var padded [2 * maxInstructionSize]byte // so that no read needs a bounds check
	copy(padded[:maxInstructionSize], code)
	operandSize := 4
	for ; oneByteMap[padded[prefixSize]] == 'p'; prefixSize++ {
		if padded[prefixSize] == operandSizePrefix {
			operandSize = 2
		}
	}
	if rex := padded[prefixSize]; oneByteMap[rex] == 'r' {
		if prefixSize++; rex&8 != 0 {
			operandSize = 8
		}
	}
	form, opcodeSize := classifyOpcode(padded[prefixSize:])
	operandsSize, isValid := measureOperands(form, padded[prefixSize+opcodeSize:], operandSize)
	if size = prefixSize + opcodeSize + operandsSize; !isValid || size > min(len(code), maxInstructionSize) {
		return 0, 0
	}
	return size, prefixSize
}

// classifyOpcode returns the form of the instruction whose opcode starts code.
func classifyOpcode(code []byte) (form byte, opcodeSize int) {
	const twoByteVEX, threeByteVEX, evex = 0xc5, 0xc4, 0x62
	switch code[0] {
	case escapeOpcode:
		switch code[1] {
		case 0x38:
			return 'm', 3
		case 0x3a:
			return 'B', 3
		}
		return twoByteMap[code[1]], 2
	case twoByteVEX:
		return classifyVectorOpcode(1, code[2]), 3
	case threeByteVEX:
		return classifyVectorOpcode(code[1]&0x1f, code[3]), 4
	case evex:
		return classifyVectorOpcode(code[1]&7, code[4]), 5
	}
	if !isPlausibleModRM(code[0], code[1]) {
		return 'x', 1
	}
	return oneByteMap[code[0]], 1
}

func classifyVectorOpcode(opcodeMap, opcode byte) (form byte) {
	const zeroUpper = 0x77
	switch {
	case opcodeMap == 1 && opcode == zeroUpper:
		return '.'
	case opcodeMap == 1 && twoByteMap[opcode] == 'B', opcodeMap == 3:
		return 'B'
	case opcodeMap == 1, opcodeMap == 2, opcodeMap == 5, opcodeMap == 6:
		return 'm'
	}
	return 'x'
}

// isPlausibleModRM rejects the unassigned extensions of one-byte opcodes, and two zero bytes, which are common only in data.
func isPlausibleModRM(opcode, modRM byte) bool {
	const transactional = 0xf8
	switch extension := modRM >> 3 & 7; opcode {
	case 0x00:
		return modRM != 0
	case 0x8d: // lea
		return modRM>>6 != 3
	case 0x8f, 0xc6, 0xc7: // pop and mov
		return extension == 0 || opcode != 0x8f && modRM == transactional
	case 0xfe: // inc and dec
		return extension < 2
	case 0xff:
		return extension != 3 && extension != 5 && extension != 7
	}
	return true
}

func measureOperands(form byte, code []byte, operandSize int) (size int, isValid bool) {
	if isTest := code[0]>>3&7 < 2; (form == 't' || form == 'T') && !isTest {
		form = 'm'
	}
	switch form {
	case '.':
		return 0, true
	case 'b':
		return 1, true
	case 'w':
		return 2, true
	case 'e':
		return 3, true
	case 'd':
		return 4, true
	case 'o':
		return 8, true
	case 'z':
		return min(operandSize, 4), true
	case 'v':
		return operandSize, true
	case 'm':
		return measureAddress(code), true
	case 'B', 't':
		return measureAddress(code) + 1, true
	case 'Z', 'T':
		return measureAddress(code) + min(operandSize, 4), true
	}
	return 0, false
}

// measureAddress returns the size of a ModRM byte with its SIB byte and displacement.
func measureAddress(code []byte) int {
	const registerMode, hasSIB, hasNoBase = 3, 4, 5
	mode, base, size := code[0]>>6, code[0]&7, 1
	if mode != registerMode && base == hasSIB {
		base, size = code[1]&7, 2
	}
	switch {
	case mode == 1:
		return size + 1
	case mode == 2, mode == 0 && base == hasNoBase:
		return size + 4
	}
	return size
}

// successorKind says what follows an instruction, apart from the target of a relative branch.
type successorKind uint8

const (
	nextInstruction successorKind = iota
	nextIfReturning               // after a call or a system call
	computedSuccessor
	noSuccessor
)

const callOpcode, jumpOpcode, returnOpcode = 0xe8, 0xe9, 0xc3

// isLongConditionalJump examines the byte after an escape opcode.
func isLongConditionalJump(opcode byte) bool { return opcode&0xf0 == 0x80 }

// decodeSuccessors examines a valid instruction without its prefixes. distance leads from its end to the target of a relative branch.
func decodeSuccessors(code []byte) (successor successorKind, distance int, isBranch bool) {
	const shortJumpOpcode, returnAndPopOpcode, breakpointOpcode, groupOpcode, systemCallOpcode = 0xeb, 0xc2, 0xcc, 0xff, 0x05
	const callExtension, jumpExtension = 2, 4
	switch opcode := code[0]; {
	case opcode == shortJumpOpcode:
		return noSuccessor, int(int8(code[1])), true
	case opcode&0xf0 == 0x70, opcode&0xfc == 0xe0: // jcc and loop
		return nextInstruction, int(int8(code[1])), true
	case opcode == jumpOpcode:
		return noSuccessor, int(int32(order.Uint32(code[1:]))), true
	case opcode == callOpcode:
		return nextIfReturning, int(int32(order.Uint32(code[1:]))), true
	case opcode == escapeOpcode && isLongConditionalJump(code[1]):
		return nextInstruction, int(int32(order.Uint32(code[2:]))), true
	case opcode == returnOpcode, opcode == returnAndPopOpcode, opcode == breakpointOpcode:
		return noSuccessor, 0, false
	case opcode == groupOpcode && code[1]>>3&7 == jumpExtension:
		return computedSuccessor, 0, false
	case opcode == groupOpcode && code[1]>>3&7 == callExtension, opcode == escapeOpcode && code[1] == systemCallOpcode:
		return nextIfReturning, 0, false
	}
	return nextInstruction, 0, false
}
