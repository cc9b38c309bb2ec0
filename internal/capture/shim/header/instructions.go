package header

import (
	"bytes"
	"fmt"
	"strings"

	"reprise/internal/model/event"
)

// Bits of instructionSpec.Registers, which are the indexes of the results of event.CallInstruction.
const (
	writesEAX = 1 << iota
	writesEBX
	writesECX
	writesEDX
)

// instructionSpec describes an instruction by the bytes after its first opcode byte.
type instructionSpec struct {
	Kind            event.Instruction
	Opcode          uint8
	ModRM           uint8 // or 0 if it has none
	HasOperand      bool  `c:"uint8_t"` // the low bits of ModRM select a register, which gets the first two results
	HasRepeatPrefix bool  `c:"uint8_t"`
	SetsCarry       bool  `c:"uint8_t"` // to the third result, and clears the other arithmetic flags
	Registers       uint8
}

// The first instruction that matches applies.
var instructions = []instructionSpec{
	{Kind: event.InstructionStep, Opcode: event.StepOpcode},
	{Kind: event.InstructionKeySchedule, Opcode: 0x42, ModRM: 0x10}, // the two bytes that follow the opcode of the lea
	{Kind: event.InstructionRDTSC, Opcode: 0x31, Registers: writesEAX | writesEDX},
	{Kind: event.InstructionRDTSCP, Opcode: 0x01, ModRM: 0xf9, Registers: writesEAX | writesECX | writesEDX},
	{Kind: event.InstructionCPUID, Opcode: 0xa2, Registers: writesEAX | writesEBX | writesECX | writesEDX},
	{Kind: event.InstructionXGETBV, Opcode: 0x01, ModRM: 0xd0, Registers: writesEAX | writesEDX},
	{Kind: event.InstructionRDPID, Opcode: 0xc7, ModRM: 0xf8, HasOperand: true, HasRepeatPrefix: true},
	{Kind: event.InstructionRDSEED, Opcode: 0xc7, ModRM: 0xf8, HasOperand: true, SetsCarry: true},
	{Kind: event.InstructionRDRAND, Opcode: 0xc7, ModRM: 0xf0, HasOperand: true, SetsCarry: true},
}

// mnemonics has the instructions without an input, which the recording shim executes for the script.
var mnemonics = map[event.Instruction]string{
	event.InstructionRDTSC: "rdtsc", event.InstructionRDTSCP: "rdtscp", event.InstructionRDPID: "rdpid",
	event.InstructionRDSEED: "rdseed", event.InstructionRDRAND: "rdrand",
}

// formatAssembly returns the operands of an asm statement that executes the instruction and fills the array results.
func (i instructionSpec) formatAssembly() string {
	template := mnemonics[i.Kind]
	var outputs []string
	if i.HasOperand {
		template += " %0"
		outputs = append(outputs, `"=r"(*(uint64_t *)results)`)
	}
	if i.SetsCarry {
		outputs = append(outputs, `"=@ccc"(*(uint8_t *)&results[2])`)
	}
	for index, constraint := range "abcd" {
		if i.Registers>>index&1 != 0 {
			outputs = append(outputs, fmt.Sprintf(`"=%c"(results[%d])`, constraint, index))
		}
	}
	return fmt.Sprintf("%q : %s", template, strings.Join(outputs, ", "))
}

// registerLists order the registers of a signal frame.
var registerLists = []struct{ name, registers string }{
	{"RESULT_REGISTERS", "RAX RBX RCX RDX"},
	{"ENCODED_REGISTERS", "RAX RCX RDX RBX RSP RBP RSI RDI R8 R9 R10 R11 R12 R13 R14 R15"}, // by their number in an instruction
	{"FRAME_REGISTERS", "RDI RSI RDX R10 R8 R9 RAX RIP RSP RBX RBP R12 R13 R14 R15"},       // by the fields of shm.Frame
}

func writeInstructions(output *bytes.Buffer) {
	output.WriteString("\n#define INSTRUCTION_SPECS { \\\n")
	for _, i := range instructions {
		fmt.Fprintf(output, "  {%d, %#x, %#x, %v, %v, %v, %#x}, \\\n", i.Kind, i.Opcode, i.ModRM, i.HasOperand, i.HasRepeatPrefix, i.SetsCarry, i.Registers)
	}
	output.WriteString("  {0}}\n#define INSTRUCTION_CASES")
	for _, i := range instructions {
		if mnemonics[i.Kind] != "" {
			fmt.Fprintf(output, " \\\n  case %d: __asm__ volatile(%s); break;", i.Kind, i.formatAssembly())
		}
	}
	output.WriteString("\n")
	for _, list := range registerLists {
		fmt.Fprintf(output, "#define %s {REG_%s}\n", list.name, strings.ReplaceAll(list.registers, " ", ", REG_"))
	}
}
