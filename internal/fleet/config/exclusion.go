package config

import (
	"strings"

	"reprise/internal/base/cmdline"
	"reprise/internal/base/glob"
)

// The shim applies recording.exclude to the programs that a recorded script starts (client/record_exclusion.c).
// It matches a query against one regular expression. A query is one of these bytes, strings that each end with a zero byte, and QueryEnd.
const (
	// QueryCommand asks whether an exec is excluded. It has the path and then the arguments.
	QueryCommand = 'c'
	// QueryFile asks whether a path is that of an excluded script.
	QueryFile = 'f'
	// QueryInterpreter, QueryExtension and QueryLibrary classify a path. QueryExtension also has the arguments of the process.
	QueryInterpreter = 'i'
	QueryExtension   = 'e'
	QueryLibrary     = 'l'
	// QueryInput asks whether a path and arguments are those of an interpreter whose script is its standard input.
	QueryInput = '0'
	// QueryEnd exceeds every byte.
	QueryEnd = 0x100
)

// BuildExclusionExpression returns that expression, or "" if the policy excludes nothing that a recorded script could start.
func (p *Policy) BuildExclusionExpression() string {
	// An underscore in a default name may stand for other characters in the file name.
	nameTranslator := glob.Translator{Separators: "/\x00", Literals: map[byte]string{'_': `(?:_|[^\x00/A-Za-z0-9._-]+)`}}
	pathTranslator := glob.Translator{Separators: "\x00"}
	commandTranslator := glob.Translator{Literals: map[byte]string{' ': `[ \x00]`}}
	var names, paths, commands []string
	for _, selector := range p.Exclude {
		switch {
		case selector.isPath():
			paths = append(paths, pathTranslator.Translate(selector.glob))
		case selector.field == "name":
			names = append(names, nameTranslator.Translate(selector.glob))
			if stem, isPython := strings.CutSuffix(selector.glob, ".py"); isPython { // an import reads only the compiled file
				names = append(names, nameTranslator.Translate(stem+".cpython-*"))
			}
		case selector.field == "command":
			commands = append(commands, commandTranslator.Translate(selector.glob))
		}
	}
	if len(names)+len(paths)+len(commands) == 0 {
		return ""
	}
	const command, file = string(QueryCommand), string(QueryFile)
	const anyArguments, extension = "(?:" + cmdline.AnyArgument + ")*", `(?:\.cpython-[^\x00/]*|\.[^\x00/.]*)?/*`
	join := cmdline.JoinAlternatives
	namePrefix := join(file, command+cmdline.BuildScriptPrefixExpression()) + cmdline.AnyDirectory + "[._]*"
	return join(
		namePrefix+join(names...)+extension+`\x00`+anyArguments,
		join(file, command+anyArguments)+join(paths...)+`\x00`+anyArguments,
		command+cmdline.AnyArgument+join(commands...)+`\x00`,
		string(QueryInterpreter)+cmdline.BuildInterpreterExpression(),
		string(QueryInput)+cmdline.BuildInputScriptExpression(),
		string(QueryLibrary)+join(cmdline.LibraryExpression, cmdline.VariableFileExpression),
		string(QueryExtension)+cmdline.BuildScriptFileExpression(),
	) + string(rune(QueryEnd))
}

// isPath reports whether s selects a name that contains a slash, which no name does.
func (s Selector) isPath() bool {
	literal, _, _ := strings.Cut(s.glob, "[")
	return s.field == "name" && strings.Contains(literal, "/")
}
