package cmdline

// The regular expressions of this file describe the table of programs to the shim. They match arguments that each end with a zero byte.

import (
	"maps"
	"slices"
	"strings"
)

// Parts of expressions.
const (
	AnyArgument  = `[^\x00]*\x00`
	AnyDirectory = `(?:[^\x00]*/)?`

	anyArguments      = "(?:" + AnyArgument + ")*"
	interpreterPrefix = AnyDirectory + `(?:busybox\x00|-)?`
)

// JoinAlternatives returns an expression that matches any of expressions, and nothing if there are none.
func JoinAlternatives(expressions ...string) string {
	if len(expressions) == 0 {
		return `[^\s\S]`
	}
	return "(?:" + strings.Join(expressions, "|") + ")"
}

func buildNameExpression(isSelected func(program) bool) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(programs)), func(name string) bool { return !isSelected(programs[name]) })
	return JoinAlternatives(names...) + `[0-9.]*\x00`
}

// BuildInterpreterExpression matches the path of an interpreter or a shell, or of BusyBox with the name of one, and any further arguments.
func BuildInterpreterExpression() string {
	return interpreterPrefix + buildNameExpression(program.isInterpreter) + anyArguments
}

// BuildInputScriptExpression matches the path and the arguments of an interpreter whose script is its standard input.
func BuildInputScriptExpression() string {
	return interpreterPrefix + joinPrograms(program.isInterpreter, func(p program) string {
		operands := []string{"-", "/dev/stdin"}
		if p.kind == kindShell {
			operands = append(operands, `-[^\x00c-]*s[^\x00c]*`)
		}
		endings := []string{"", JoinAlternatives(operands...) + `\x00` + anyArguments}
		if p.codeLetters != "" { // an option for code without its value, as in "node -p"
			endings = append(endings, "-["+p.codeLetters+`]\x00`)
		}
		return p.buildOptionsExpression() + JoinAlternatives(endings...)
	})
}

// BuildScriptFileExpression matches a path with the extension of a script, followed by the arguments of the program that opens it.
// Only to Ansible is a YAML file a script.
func BuildScriptFileExpression() string {
	playbook := `ya?ml\x00` + anyArguments + AnyDirectory + "ansible-playbook"
	return `[^\x00]*\.` + JoinAlternatives(append(strings.Fields(scriptExtensions), playbook)...) + `\x00` + anyArguments
}

// VariableFileExpression matches the path of a YAML file with variables for Ansible, which is often named after a playbook.
const VariableFileExpression = AnyDirectory + `(?:group_vars|host_vars|vars|defaults)/[^\x00]*\.ya?ml\x00`

// LibraryExpression matches the path of a module that is installed for an interpreter. A glob such as "token*" is not meant for those.
const LibraryExpression = `[^\x00]*/(?:(?:lib|lib64|share)/` + AnyDirectory +
	`(?:python|pypy|perl|ruby|php|tcl|nodejs)[^\x00/]*|node_modules)/` + AnyArgument

// BuildScriptPrefixExpression matches the path of an interpreter and its arguments, up to the first byte of its script.
func BuildScriptPrefixExpression() string {
	return AnyDirectory + joinPrograms(func(p program) bool { return p.kind != kindWrapper },
		func(p program) string { return AnyArgument + p.buildOptionsExpression() })
}

// joinPrograms matches the name of a selected program, followed by its expression from buildArguments.
func joinPrograms(isSelected func(program) bool, buildArguments func(program) string) string {
	var described []program
	var expressions []string
	for _, name := range slices.Sorted(maps.Keys(programs)) {
		current := programs[name]
		if !isSelected(current) || slices.Contains(described, current) {
			continue
		}
		described = append(described, current)
		names := buildNameExpression(func(p program) bool { return p == current })
		expressions = append(expressions, names+buildArguments(current))
	}
	return JoinAlternatives(expressions...)
}

// buildOptionsExpression matches what skipOptions skips before a script.
func (p program) buildOptionsExpression() string {
	flags := `[-+][^\x00` + p.codeLetters + p.valueLetters + p.attachedLetters + p.operandLetter + `]*`
	endings := []string{`\x00`}
	if p.valueLetters != "" {
		endings = append(endings, "["+p.valueLetters+`][\s\S]`+AnyArgument)
	}
	if p.attachedLetters != "" {
		endings = append(endings, "["+p.attachedLetters+"]"+AnyArgument)
	}
	longValue := JoinAlternatives(strings.Fields(p.valueNames)...) + `\x00` + AnyArgument
	expression := JoinAlternatives(flags+JoinAlternatives(endings...), "--"+AnyArgument, longValue) + "*"
	if p.operandLetter != "" { // a module, which may be in a package
		expression += "(?:" + flags + p.operandLetter + `\x00?(?:[^\x00]*\.)?)?`
	}
	return expression
}
