package message

import (
	"bytes"

	"reprise/internal/debug/inspect"
)

// Traceback is a range of lines with a Python traceback and the exceptions that it chains.
type Traceback struct {
	Start, End int
	// Exception is the index of the first line of its own exception.
	Exception int
}

var (
	// getSecondaryPattern matches the line before a traceback that did not end the script.
	getSecondaryPattern = compileLazily(
		`^(Exception ignored|Exception in thread|Error in atexit|Task was destroyed|Fatal error on|future: )`,
	)
	getChainPattern = compileLazily(`above exception.*:\s*$`)
)

// FindTraceback returns the traceback that ended a script. None of lines may be blank.
func FindTraceback(lines []inspect.OutputLine) (found Traceback, isFound bool) {
	const maxFollowingCount = 12 // lines of an exception's message, and writes of one line
	isInFrames, isSecondary, chainStart := false, false, 0
	var previous inspect.OutputLine
	for index, line := range lines {
		switch {
		case getSecondaryPattern().Match(line.Payload):
			isSecondary, isInFrames = true, false
		case bytes.HasPrefix(line.Payload, []byte("Traceback")):
			isInFrames = true
			if !getChainPattern().Match(previous.Payload) {
				chainStart, isSecondary = index, getSecondaryPattern().Match(previous.Payload)
			}
		case bytes.HasPrefix(line.Payload, []byte(`  File "`)):
			isInFrames = true
		case isInFrames && !isIndented(line):
			isInFrames = false
			if !isSecondary {
				found = Traceback{Start: chainStart, Exception: index, End: index + 1}
			}
		case found.End == index && index > 0 && !isSecondary && !isInFrames:
			found.End++
			// A later write is a message of its own: the script has handled the exception.
			if line.Access > previous.Access+maxFollowingCount || index-found.Exception > maxFollowingCount {
				found = Traceback{}
			}
		}
		previous = line
	}
	return found, found.End > 0
}

// startsLaterMessage reports whether line reports another error than the exception that previous belongs to. Python
// writes the text of an exception at once, whatever lines it has.
func startsLaterMessage(line, previous inspect.OutputLine) bool {
	return line.Access > max(previous.Access, previous.LastAccess) && !isIndented(line) &&
		hasErrorWord(line) && isDiagnostic(line)
}

var getGroupMarginPattern = compileLazily(`^ +(?:[|+] (?:Exception Group )?|\+-.*|\|\s*$)`)

// flattenGroups returns lines with each Python exception group replaced by the plain traceback of its first member
// that is no group.
func flattenGroups(lines []inspect.OutputLine) (flattened []inspect.OutputLine) {
	const header, firstSeparator = "+ Exception Group Traceback", "+-+-"
	groupIndex, isAfterMember := -1, false
	for _, line := range lines {
		margin := getGroupMarginPattern().Find(line.Payload)
		if margin == nil {
			groupIndex, isAfterMember = -1, false
		} else if groupIndex < 0 && bytes.Contains(line.Payload, []byte(header)) {
			groupIndex = len(flattened)
		}
		switch separator := bytes.TrimSpace(margin); {
		case groupIndex < 0:
			flattened = append(flattened, line)
		case isAfterMember:
		case bytes.HasPrefix(separator, []byte(firstSeparator)):
			flattened = flattened[:groupIndex]
		case bytes.HasPrefix(separator, []byte("+-")):
			isAfterMember = true
		case len(bytes.TrimSpace(line.Payload[len(margin):])) > 0:
			line.Payload = line.Payload[len(margin):]
			flattened = append(flattened, line)
		}
	}
	return flattened
}
