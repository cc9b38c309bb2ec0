package cmdline

import (
	"path"
	"strings"
)

type programKind int

const (
	// kindInterpreter runs the file that is its first operand.
	kindInterpreter programKind = iota
	// kindShell is an interpreter whose inline code is a command line.
	kindShell
	// kindTool is named after its first operand like an interpreter, but is itself a script that a user may select.
	kindTool
	// kindWrapper executes the command that follows its options and operands.
	kindWrapper
)

// program describes the arguments that precede a script or a command.
type program struct {
	kind programKind
	// codeLetters are the short options for inline code, and valueLetters those with another value.
	// The value of attachedLetters is only the rest of the argument.
	codeLetters, valueLetters, attachedLetters string
	// codeName and valueNames are the same for long options.
	codeName, valueNames string
	// operandLetter and operandName are an option whose value takes the position of the first operand.
	operandLetter, operandName string
	// operandCount operands precede the command of a wrapper.
	operandCount int
}

// programs is indexed by the file name without its version.
var programs = map[string]program{
	"python": {codeLetters: "c", valueLetters: "WX", operandLetter: "m", valueNames: "--check-hash-based-pycs"},
	"pypy":   {codeLetters: "c", valueLetters: "WX", operandLetter: "m", valueNames: "--jit"},
	"perl":   {codeLetters: "eE", valueLetters: "I", attachedLetters: "CDFMVdimx"},
	"ruby":   {codeLetters: "e", valueLetters: "CEIr", attachedLetters: "FKWix", valueNames: "--enable --disable --encoding"},
	"node":   {codeLetters: "ep", valueLetters: "Cr", codeName: "--eval", valueNames: "--require --import --loader --conditions --env-file"},
	"php":    {codeLetters: "rBRE", valueLetters: "cdzSt"},
	"tclsh":  {valueNames: "-encoding"},
	"expect": {valueLetters: "cD"},

	"sh": shell, "bash": shell, "dash": shell, "ash": shell, "ksh": shell, "zsh": shell,

	"ansible-playbook": {kind: kindTool, valueLetters: "MTcefiltu",
		valueNames: "--become-method --become-pass-file --become-password-file --become-user " +
			"--conn-pass-file --connection --connection-password-file --extra-vars --forks --inventory --inventory-file " +
			"--key-file --limit --module-path --private-key --scp-extra-args --sftp-extra-args --skip-tags --ssh-common-args --ssh-extra-args " +
			"--start-at-task --tags --timeout --user --vault-id --vault-pass-file --vault-password-file"},

	"busybox": {kind: kindWrapper},
	"chronic": {kind: kindWrapper},
	"chrt":    {kind: kindWrapper, valueLetters: "DPT", valueNames: "--sched-deadline --sched-period --sched-runtime", operandCount: 1},
	"doas":    {kind: kindWrapper, valueLetters: "Cau"},
	"env":     {kind: kindWrapper, codeLetters: "S", valueLetters: "Cau", codeName: "--split-string", valueNames: "--argv0 --chdir --unset"},
	"exec":    {kind: kindWrapper, valueLetters: "a"},
	"flock": {kind: kindWrapper, codeLetters: "c", valueLetters: "Ew", codeName: "--command",
		valueNames: "--conflict-exit-code --timeout --wait", operandCount: 1},
	"ionice": {kind: kindWrapper, valueLetters: "Pcnpu", valueNames: "--class --classdata --pgid --pid --uid"},
	"nice":   {kind: kindWrapper, valueLetters: "n", valueNames: "--adjustment"},
	"nohup":  {kind: kindWrapper},
	"runuser": {kind: kindWrapper, codeLetters: "c", valueLetters: "Ggsw", codeName: "--command", operandLetter: "u", operandName: "--user",
		valueNames: "--group --shell --supp-group --whitelist-environment", operandCount: 1},
	"setsid": {kind: kindWrapper},
	"stdbuf": {kind: kindWrapper, valueLetters: "eio", valueNames: "--error --input --output"},
	"su": {kind: kindWrapper, codeLetters: "c", valueLetters: "Ggsw", codeName: "--command",
		valueNames: "--group --shell --supp-group --whitelist-environment", operandCount: 1},
	"sudo": {kind: kindWrapper, valueLetters: "CDRTUghprtu",
		valueNames: "--chdir --chroot --close-from --command-timeout --group --host --other-user --prompt --role --type --user"},
	"systemd-cat": {kind: kindWrapper, valueLetters: "pt", valueNames: "--identifier --level-prefix --priority --stderr-priority"},
	"taskset":     {kind: kindWrapper, operandCount: 1},
	"time":        {kind: kindWrapper, valueLetters: "fo", valueNames: "--format --output"},
	"timeout":     {kind: kindWrapper, valueLetters: "ks", valueNames: "--kill-after --signal", operandCount: 1},
}

var shell = program{kind: kindShell, codeLetters: "c", valueLetters: "oO", valueNames: "--rcfile --init-file"}

// shellUtilities prepare or report on the script in a command line, which is never named after them.
const shellUtilities = ". : [ cd command echo eval exit export false kill printf read set shift sleep source test trap true " +
	"ulimit umask unset wait"

// scriptExtensions tell a script that is not executable from a data file with the same stem.
const scriptExtensions = "ash awk bash cjs csh cts dash exp fish groovy jar js ksh lua mjs mts php pl pm ps1 psm1 py pyc pyz R rb sh tcl tm ts zsh"

func findProgram(file string) (found program, isKnown bool) {
	found, isKnown = programs[strings.TrimRight(path.Base(file), "0123456789.")]
	return found, isKnown
}

func (p program) isInterpreter() bool { return p.kind == kindInterpreter || p.kind == kindShell }

// IsShell reports whether file has the name of a POSIX shell.
func IsShell(file string) bool {
	found, _ := findProgram(file)
	return found.kind == kindShell
}
