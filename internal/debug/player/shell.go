package player

// bash exports its functions for loadable builtins, so a copy of it can be made to run commands.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

const (
	integerSize = 4
	// shellMarker precedes the fields that a command prints, since the buffer of the standard output may hold the script's own text.
	shellMarker = "\x01reprise\x01"
	// shellPrologue saves what its own commands change, and undoes the settings that would end the copy or run the
	// script's code.
	shellPrologue = `__status=$? __statuses=("${PIPESTATUS[@]}") __options=$-; builtin set +eux; ` +
		`builtin trap - DEBUG ERR RETURN EXIT; builtin printf '` + shellMarker + `'; `

	// shellStackCommand prints the file, the function and the line of the call for each frame.
	shellStackCommand = `for __index in "${!BASH_SOURCE[@]}"; do
	builtin printf '%s\0' "${BASH_SOURCE[__index]}" "${FUNCNAME[__index]-main}" "${BASH_LINENO[__index]}"
done`
	// shellVariablesCommand prints the declaration of each variable, except those that bash or the command itself sets.
	shellVariablesCommand = `IFS=' '; for __prefix in _ {a..z} {A..Z}; do
	builtin eval '__names=("${!'$__prefix'@}")'
	for __name in "${__names[@]}"; do
		case $__name in
		BASH | BASH_[!R]* | BASHOPTS | BASHPID | COMP_* | DIRSTACK | EPOCHREALTIME | EPOCHSECONDS | EUID | FUNCNAME | GROUPS) ;;
		HISTCMD | HOSTNAME | HOSTTYPE | IFS | LINENO | MACHTYPE | OPTERR | OPTIND | OSTYPE | PIPESTATUS | PPID | PS4 | RANDOM) ;;
		SECONDS | SHELL | SHELLOPTS | SRANDOM | TERM | UID | _ | __prefix | __name | __names) ;;
		__status | __statuses | __options) ;;
		*) builtin declare -p "$__name"; builtin printf '\0' ;;
		esac
	done
done`
)

var (
	shellName         = regexp.MustCompile(`^\w+$`)
	shellSubstitution = regexp.MustCompile("`|" + `\$\([^(]`)
	shellDeclaration  = regexp.MustCompile(`(?s)^declare -(\S+) (\w+)=(.*)\n$`)
	// shellElement matches the value in a declaration, or one key and value of an array.
	shellElement = regexp.MustCompile(`(?s)(?:\[([^]]*)\]=)?"((?:[^"\\]|\\.)*)"`)
	shellEscape  = regexp.MustCompile(`\\(.)`)
	// shellParameter matches an escape, or the start of an expansion up to the end of the parameter's name.
	shellParameter = regexp.MustCompile(`\\.|\$(\{#?)?(\w+|[-?$])`)
	// savedParameters has the variable in which shellPrologue saves each.
	savedParameters = map[string]string{"?": "__status", "-": "__options", "PIPESTATUS": "__statuses"}
)

func (c *probeCall) isShell(ctx context.Context) bool {
	address, _ := c.probe.FindSymbol(ctx, "executing_line_number") // the search for Python reports any error
	return address != 0
}

// runShell returns the fields that a command prints, each followed by NUL.
func (c *probeCall) runShell(ctx context.Context, command string) ([]string, error) {
	const flags = 0x1 | 0x4 | 0x8 // SEVAL_NONINT, SEVAL_NOHIST, SEVAL_NOFREE
	// Within a pipeline, bash would otherwise wait for its children after the first command.
	if address, _ := c.probe.FindSymbol(ctx, "already_making_children"); address != 0 {
		c.probe.WriteMemory(address, make([]byte, integerSize))
	}
	_, err := c.callFunction(ctx, "parse_and_execute", c.probe.AddString(shellPrologue+command), c.probe.AddString("reprise"), flags)
	_, printed, hasRun := bytes.Cut(c.output, []byte(shellMarker))
	c.output = nil
	if err != nil || !hasRun {
		return nil, cmp.Or(err, errors.New("bash could not run the command at this stop"))
	}
	fields := strings.Split(string(printed), "\x00")
	return fields[:len(fields)-1], nil
}

// readInteger returns 0 for a variable that this version of bash lacks.
func (c *probeCall) readInteger(ctx context.Context, symbol string) int32 {
	encoded := make([]byte, integerSize)
	if address, _ := c.probe.FindSymbol(ctx, symbol); address != 0 {
		_ = c.probe.ReadMemory(address, encoded)
	}
	return int32(binary.LittleEndian.Uint32(encoded))
}

// readShellLine returns the line of the current command. bash goes back to the line of the enclosing
// command before it waits for a child, and then only the line for the ERR trap is that of the child.
func (c *probeCall) readShellLine(ctx context.Context) (int32, error) {
	next, childLine := c.player.statuses[c.process].Next, c.readInteger(ctx, "line_number_for_err_trap")
	isWaiting := next != nil && (next.Call == unix.SYS_WAIT4 || next.Call == event.CallSignal)
	if isWaiting && childLine > 0 && c.readInteger(ctx, "last_made_pid") != c.readInteger(ctx, "last_command_subst_pid") {
		return childLine, nil
	}
	line, err := c.callFunction(ctx, "executing_line_number")
	return int32(line), err
}

func (c *probeCall) readShellStack(ctx context.Context) error {
	const fieldCount = 3
	number, err := c.readShellLine(ctx)
	if number <= 0 {
		return cmp.Or(err, errors.New("it has not run a command yet"))
	}
	fields, err := c.runShell(ctx, shellStackCommand)
	if len(fields) == 0 && err == nil { // bash -c
		fields = []string{"<command>", "main", ""}
	}
	line := strconv.Itoa(int(number))
	for frame := range slices.Chunk(fields[:len(fields)/fieldCount*fieldCount], fieldCount) {
		err, line = errors.Join(err, c.addFrame(ctx, frame[0], line, frame[1])), frame[2]
	}
	return err
}

// readShellVariables ignores the frame, since a function sees the local variables of its callers. Exported variables count as global.
func (c *probeCall) readShellVariables(ctx context.Context, query VariableQuery) error {
	if query.Expression != "" { // it comes first, since any command changes what it may name
		if err := c.expandShellWord(ctx, query.Expression); err != nil {
			return err
		}
	}
	fields, err := c.runShell(ctx, shellVariablesCommand)
	for _, field := range fields {
		match := shellDeclaration.FindStringSubmatch(field)
		if match == nil {
			continue
		}
		attributes, name, value := match[1], match[2], match[3]
		for _, element := range shellElement.FindAllStringSubmatch(value, -1) {
			if isSecretVariable(name) || isSecretVariable(element[1]) {
				c.addSecrets([]string{shellEscape.ReplaceAllString(element[2], "$1")})
			}
		}
		if query.Expression == "" && strings.Contains(attributes, "x") == query.IsGlobal {
			c.variables = append(c.variables, Variable{Name: name, Value: value})
		}
	}
	if err != nil {
		c.variables = nil // their secrets are unknown
	}
	return err
}

// expandShellWord takes the name of a variable, or text as it could stand between double quotes.
func (c *probeCall) expandShellWord(ctx context.Context, word string) error {
	if shellSubstitution.MatchString(word) {
		return fmt.Errorf("%q needs a child process, which a copy of the script cannot start", word)
	}
	command := `builtin printf '%s\0' "` + word + `"`
	if shellName.MatchString(word) {
		command = fmt.Sprintf(`[[ ${%s+set} ]] && builtin printf '%%s\0' "${%[1]s}"`, word+"[*]")
	}
	fields, err := c.runShell(ctx, shellParameter.ReplaceAllStringFunc(command, replaceSavedParameter))
	if err == nil && len(fields) == 0 {
		err = fmt.Errorf("%q is not set, or is not a valid word", word)
	}
	if err == nil {
		c.variables = []Variable{{Name: word, Value: strings.Join(fields, " ")}}
	}
	return err
}

func replaceSavedParameter(expansion string) string {
	match := shellParameter.FindStringSubmatch(expansion)
	switch saved := savedParameters[match[2]]; {
	case saved == "":
		return expansion
	case match[1] == "":
		return "${" + saved + "}"
	default:
		return "$" + match[1] + saved
	}
}
