// Package cmdline finds the script that a command line starts, past wrappers, interpreters and `sh -c`.
package cmdline

import (
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// maxDepth bounds a chain of wrappers, each of which may parse the remaining arguments again.
const maxDepth = 16

// Script is what a command line starts.
type Script struct {
	// File is the script or program as it is written in the command. It is the interpreter if that runs no single file.
	File string
	// Wrappers lists the programs that lead to File, without interpreters.
	Wrappers []string
	// HasOtherCommands says that inline shell code does more than start File.
	HasOtherCommands bool
}

// FindScript takes a command with at least one argument.
func FindScript(argv []string) (script Script) {
	for range maxDepth {
		script.File = argv[0]
		found, isKnown := findProgram(argv[0])
		if !isKnown {
			break
		}
		rest, isCode := found.skipOptions(argv[1:])
		if len(rest) > 0 && !found.isInterpreter() {
			script.Wrappers = append(script.Wrappers, argv[0])
		}
		switch {
		case len(rest) == 0 || isCode && found.kind == kindInterpreter:
			return script
		case found.kind == kindWrapper:
			argv = FindWrappedCommand(argv)
		case isCode:
			commands := listShellCommands(rest[0])
			argv = selectMainCommand(commands)
			script.HasOtherCommands = script.HasOtherCommands || len(commands) > 1
		default:
			script.File, argv = rest[0], nil
		}
		if argv == nil {
			break
		}
	}
	return script
}

// DeriveName returns the default name of the script: its file name without the extension.
func (s Script) DeriveName() string {
	const maxLength = 64
	name := path.Base(s.File)
	if _, isKnown := findProgram(name); !isKnown {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	var result []byte
	for index := range len(name) {
		if isNameByte(name[index]) {
			result = append(result, name[index])
		} else if index == 0 || isNameByte(name[index-1]) {
			result = append(result, '_')
		}
	}
	name = strings.TrimLeft(string(result), "._-")
	if name == "" {
		return "script"
	}
	return name[:min(len(name), maxLength)]
}

func isNameByte(value byte) bool {
	return 'a' <= value && value <= 'z' || 'A' <= value && value <= 'Z' || strings.IndexByte("0123456789._-", value) >= 0
}

// selectMainCommand returns the first command that is no shell utility, if it is the only such command or the only script.
// Otherwise it returns nil.
func selectMainCommand(commands [][]string) []string {
	utilities := strings.Fields(shellUtilities)
	commands = slices.DeleteFunc(slices.Clone(commands), func(argv []string) bool {
		return slices.Contains(utilities, argv[0]) || slices.Equal(argv, []string{"exec"})
	})
	if len(commands) == 0 || len(commands) > 1 && (!startsScript(commands[0]) || slices.ContainsFunc(commands[1:], startsScript)) {
		return nil
	}
	if strings.Contains(path.Base(findFile(commands[0])), unknownText) {
		return nil
	}
	return commands[0]
}

// findFile is FindScript without parsing inline code.
func findFile(argv []string) string {
	for range maxDepth {
		found, isKnown := findProgram(argv[0])
		rest, isCode := found.skipOptions(argv[1:])
		if !isKnown || isCode || len(rest) == 0 {
			break
		}
		argv = rest
	}
	return argv[0]
}

func startsScript(argv []string) bool {
	file := findFile(argv)
	return slices.Contains(strings.Fields(scriptExtensions), strings.TrimPrefix(path.Ext(file), ".")) ||
		strings.Contains(file, "/") && !slices.Contains([]string{"/bin", "/sbin", "/usr/bin", "/usr/sbin"}, path.Dir(file))
}

// unknownText stands for an expansion. No argument contains it.
const unknownText = "\x00"

// listShellCommands returns the simple commands of code, without those in substitutions. It returns nil for a syntax error.
func listShellCommands(code string) (commands [][]string) {
	file, err := syntax.NewParser().Parse(strings.NewReader(strings.ReplaceAll(code, unknownText, "${_}")), "")
	if err != nil {
		return nil
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if call, isCall := node.(*syntax.CallExpr); isCall && len(call.Args) > 0 {
			var argv []string
			for _, word := range call.Args {
				argv = append(argv, joinWordParts(word.Parts))
			}
			commands = append(commands, argv)
		}
		_, isWord := node.(*syntax.Word)
		return !isWord
	})
	return commands
}

func joinWordParts(parts []syntax.WordPart) string {
	var text strings.Builder
	for _, part := range parts {
		switch part := part.(type) {
		case *syntax.Lit:
			text.WriteString(strings.ReplaceAll(part.Value, `\`, ""))
		case *syntax.SglQuoted:
			text.WriteString(part.Value)
		case *syntax.DblQuoted:
			text.WriteString(joinWordParts(part.Parts))
		default:
			text.WriteString(unknownText)
		}
	}
	return text.String()
}
