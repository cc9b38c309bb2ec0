package cmdline

import (
	"slices"
	"strings"
)

type optionKind int

const (
	optionFlag optionKind = iota
	optionValue
	optionCode
	optionOperand
)

// parseOption classifies an option, or the last one of a group. The value is the next argument unless isAttached.
func (p program) parseOption(argument string) (kind optionKind, value string, isAttached bool) {
	name, value, isAttached := strings.Cut(argument, "=")
	offset := strings.IndexAny(argument, p.codeLetters+p.valueLetters+p.attachedLetters+p.operandLetter)
	switch {
	case name == p.codeName:
		return optionCode, value, isAttached
	case name == p.operandName:
		return optionOperand, value, isAttached
	case slices.Contains(strings.Fields(p.valueNames), name):
		return optionValue, value, isAttached
	case strings.HasPrefix(argument, "--") || offset < 0:
		return optionFlag, "", false
	}
	switch letter := argument[offset : offset+1]; {
	case strings.Contains(p.codeLetters, letter):
		kind = optionCode
	case strings.Contains(p.valueLetters, letter):
		kind = optionValue
	case letter == p.operandLetter:
		kind = optionOperand
	}
	return kind, argument[offset+1:], offset+1 < len(argument)
}

// skipOptions returns the arguments from the script or the wrapped command on. If isCode, the first of them is inline code.
func (p program) skipOptions(arguments []string) (rest []string, isCode bool) {
	for remainingCount := p.operandCount; len(arguments) > 0; arguments = arguments[1:] {
		kind, value, isAttached := optionOperand, arguments[0], true
		if strings.HasPrefix(value, "-") || p.kind == kindShell && strings.HasPrefix(value, "+") {
			kind, value, isAttached = p.parseOption(value)
		}
		if kind == optionCode && p.kind == kindShell { // -c is a flag, and the code is the first operand
			kind, isCode = optionFlag, true
		}
		if kind != optionFlag && !isAttached {
			arguments = arguments[1:]
			if len(arguments) == 0 {
				break
			}
			value = arguments[0]
		}
		switch {
		case kind == optionFlag || kind == optionValue:
		case kind == optionOperand && remainingCount > 0:
			remainingCount--
		case kind == optionOperand && p.kind == kindWrapper && isAssignment(value):
		default:
			return slices.Concat([]string{value}, arguments[1:]), isCode || kind == optionCode
		}
	}
	return nil, false
}

func isAssignment(argument string) bool {
	name, _, hasValue := strings.Cut(argument, "=")
	return hasValue && !strings.Contains(name, "/")
}

// FindWrappedCommand returns the command that a wrapper such as timeout(1) executes, or nil if argv starts no known wrapper.
func FindWrappedCommand(argv []string) []string {
	wrapper, _ := findProgram(argv[0])
	if wrapper.kind != kindWrapper {
		return nil
	}
	command, isCode := wrapper.skipOptions(argv[1:])
	if isCode {
		return []string{"sh", "-c", command[0]}
	}
	return command
}
