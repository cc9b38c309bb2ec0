package device

import (
	"bytes"
	"strings"
)

const (
	telnetCommand, telnetSubnegotiation, telnetWill = 0xff, 0xfa, 0xfb
	escape, endOfConfiguration                      = 0x1b, 0x1a
)

// measureSequence returns the size of the telnet command (RFC 854) or ANSI control sequence at the start of
// content, or 0. It is all of content if the sequence is incomplete.
func measureSequence(content []byte) int {
	size := 0
	switch {
	case content[0] != telnetCommand && content[0] != escape:
	case len(content) == 1:
		size = 1
	case content[0] == telnetCommand && content[1] == telnetSubnegotiation:
		parameters, _, _ := bytes.Cut(content, []byte("\xff\xf0"))
		size = len(parameters) + 2
	case content[0] == telnetCommand && content[1] >= telnetWill && content[1] != telnetCommand:
		size = 3
	case content[0] == escape && content[1] == '[':
		for size = 3; size <= len(content) && content[size-1] < '@'; {
			size++
		}
	default:
		size = 2
	}
	return min(size, len(content))
}

// skipControls returns the index of the first byte of a line that a terminal would show.
func skipControls(line []byte) (index int) {
	for index < len(line) {
		if size := measureSequence(line[index:]); size > 0 {
			index += size
		} else if line[index] < ' ' && line[index] != '\t' && line[index] != '\n' {
			index++
		} else {
			break
		}
	}
	return index
}

// renderText returns what a terminal shows for content. A carriage return within a line starts it again.
func renderText(content []byte) string {
	var text []byte
	lineStart, isReturned := 0, false
	for index := 0; index < len(content); index++ {
		switch character, size := content[index], measureSequence(content[index:]); {
		case size > 0:
			index += size - 1
		case character == '\n':
			text = append(text, '\n')
			lineStart, isReturned = len(text), false
		case character == '\r':
			isReturned = true
		case character == '\b' || character == 0x7f:
			text = text[:max(len(text)-1, lineStart)]
		case character >= ' ' || character == '\t':
			if isReturned {
				text, isReturned = text[:lineStart], false
			}
			text = append(text, character)
		}
	}
	return string(text)
}

// typedLine is one line that the client sent.
type typedLine struct {
	text string
	// size includes the terminator.
	size int
	// isEdited is true if the line has keys that make the device complete, recall or discard text.
	isEdited bool
}

// parseTypedLine returns a size of 0 if content has no complete line. followsReturn says that the previous line ended with CR.
func parseTypedLine(content []byte, followsReturn bool) (line typedLine) {
	isSecondTerminator := func(index int) bool { return index < len(content) && (content[index] == '\n' || content[index] == 0) }
	index := 0
	if followsReturn && isSecondTerminator(0) {
		index++
	}
	for ; index < len(content); index++ {
		switch character := content[index]; {
		case character == telnetCommand:
			index += measureSequence(content[index:]) - 1
		case character == '\n' || character == '\r' || character == endOfConfiguration:
			if line.size = index + 1; character == '\r' && isSecondTerminator(line.size) {
				line.size++
			}
			line.text = strings.TrimSpace(renderText(content[:index]))
			return line
		case character < ' ' && character != '\b' && character != 0, character == '?':
			line.isEdited = true
		}
	}
	return typedLine{}
}

type promptKind uint8

const (
	promptNone promptKind = iota
	promptCommand
	promptUser
	promptPassword
	promptConfirmation
)

// prompt is text after which the device reads a line.
type prompt struct {
	kind promptKind
	text string
	// name is the host name, or USER@HOST on Junos.
	name string
	// mode is empty outside configuration mode, and otherwise such as "config-if".
	mode string
}

// maxPromptSize bounds the start of a line that is examined.
const maxPromptSize = 256

var (
	getCommandPattern      = compileLazily(`^([[:alnum:]][\w.:/-]*|[\w.-]+@[\w.-]+)(?:\(([^()\s]+)\))?([#>]) ?`)
	getLoginPattern        = compileLazily(`(?i)^(?:[\w.@'-]+ )?(?:(user ?name|login)|password): ?`)
	getSecretPattern       = compileLazily(`(?i)^[\w @'.-]*(?:password|passphrase|secret)[\w @'.-]*: ?$`)
	getConfirmationPattern = compileLazily(`(?i)(?:\[confirm\]|[\[(]y(?:es)?[/,]no?[\])][^\n]{0,16}|\]\?|\[(?:cancel|no|yes)\]:) ?$`)
)

// getMarkedPromptPattern matches a command prompt with a mark for unsaved changes. Its groups are the parts without the mark.
var getMarkedPromptPattern = compileLazily(`^[*!+~]? ?([\w.:/@-]+) ?[*!+~]? ?(\([^()\s]+\))?[*!+~]? ?([#>]) ?`)

// parseMarkedPrompt is parsePrompt for a prompt of the device name that has such a mark.
func parseMarkedPrompt(line []byte, name string) (prompt, int) {
	line = line[:min(len(line), maxPromptSize)]
	if name == "" || !bytes.Contains(line, []byte(name)) {
		return prompt{}, 0
	}
	match := getMarkedPromptPattern().FindSubmatch(line)
	if match == nil || string(match[1]) != name || !bytes.ContainsAny(match[0], "*!+~") {
		return prompt{}, 0
	}
	found, _ := parsePrompt(bytes.Join(match[1:], nil))
	found.text = string(bytes.TrimSpace(match[0]))
	return found, len(match[0])
}

// parsePrompt returns the command or login prompt at the start of line, and its size.
func parsePrompt(line []byte) (prompt, int) {
	line = line[:min(len(line), maxPromptSize)]
	if !bytes.ContainsAny(line, "#>:") {
		return prompt{}, 0
	}
	if match := getCommandPattern().FindSubmatch(line); match != nil {
		found := prompt{kind: promptCommand, text: string(bytes.TrimSpace(match[0])), name: string(match[1])}
		if mode := string(match[2]); strings.HasPrefix(mode, "conf") || strings.HasPrefix(mode, "cfg") || strings.HasSuffix(mode, "config") {
			found.mode = mode
		} else if found.isJunos() && match[3][0] == '#' {
			found.mode = globalMode
		}
		return found, len(match[0])
	}
	switch match := getLoginPattern().FindSubmatch(line); {
	case match == nil || bytes.HasPrefix(line, []byte("Last ")):
		return prompt{}, 0
	case match[1] != nil:
		return prompt{kind: promptUser, text: string(match[0])}, len(match[0])
	default:
		return prompt{kind: promptPassword, text: string(match[0])}, len(match[0])
	}
}

func (p *prompt) isJunos() bool { return strings.Contains(p.name, "@") }

// hasName allows for IOS, which cuts a long host name in configuration mode.
func (p *prompt) hasName(name string) bool {
	const minCutSize = 16
	size := min(len(name), len(p.name))
	return p.name == name || size >= minCutSize && p.name[:size] == name[:size]
}
