// Package launch describes the command that `reprise record` is about to become, and executes it
// in the process state that record inherited.
//
// record must be invisible to the command, but the Go runtime changes signal actions, the signal mask
// and closed descriptors as it starts, and crashes under low resource limits. So the binary's entry
// point (entry.go) runs first: it saves that state and raises the soft limits, or executes the command
// unrecorded if a hard limit is too low. Exec restores the state just before execve (inherited.go).
package launch

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"reprise/internal/model/display"
)

// ResolveCommand finds the file and arguments to execute as execvp(3) does: it searches
// PATH, and gives a text file without a "#!" line to the shell.
func ResolveCommand(argv []string) (path string, resolvedArgv []string, err error) {
	path, err = FindExecutable(argv[0])
	if err != nil {
		return "", nil, err
	}
	if isPlainText(path) {
		const shell = "/bin/sh"
		return shell, append([]string{shell, path}, argv[1:]...), nil
	}
	return path, argv, nil
}

// FindExecutable searches PATH as execvp(3) does.
func FindExecutable(name string) (string, error) {
	if _, hasPath := os.LookupEnv("PATH"); !hasPath && !strings.Contains(name, "/") {
		for _, directory := range []string{"/bin", "/usr/bin"} { // glibc's default
			if path, err := exec.LookPath(filepath.Join(directory, name)); err == nil {
				return path, nil
			}
		}
	}
	path, err := exec.LookPath(name)
	if errors.Is(err, exec.ErrDot) {
		err = nil // PATH names the current directory
	}
	return path, err
}

func isPlainText(path string) bool {
	const sampleSize = 256
	file, err := os.Open(path)
	if err != nil {
		return false // it may be executable without being readable
	}
	defer file.Close()
	sample, err := io.ReadAll(io.LimitReader(file, sampleSize))
	return err == nil && !bytes.HasPrefix(sample, []byte("#!")) && !bytes.Contains(sample, []byte{0})
}

// interpreter describes the options that may precede a script.
type interpreter struct {
	// codeLetters are followed by the program's text, and valueLetters by a value. That of attachedLetters is only the rest of the argument.
	codeLetters, valueLetters, attachedLetters string
	// valueNames lists the long options whose value is the next argument.
	valueNames string
}

func findInterpreter(name string) (options interpreter, isKnown bool) {
	switch strings.TrimRight(name, "0123456789.") {
	case "python":
		return interpreter{"c", "WX", "m", "--check-hash-based-pycs"}, true
	case "perl":
		return interpreter{"eE", "I", "CDFMVdimx", ""}, true
	case "ruby":
		return interpreter{"e", "CEIr", "FWix", "--enable --disable --encoding"}, true
	case "node":
		return interpreter{"ep", "Cr", "", "--require --import --loader --conditions --env-file"}, true
	case "tclsh":
		return interpreter{"", "", "", "-encoding"}, true
	case "expect":
		return interpreter{"", "cD", "", ""}, true
	case "bash", "dash", "sh", "ksh", "zsh":
		return interpreter{"c", "oO", "", "--rcfile --init-file"}, true
	default:
		return options, false
	}
}

// findScript returns the first of arguments that is neither an option nor its value, or "".
func (i interpreter) findScript(arguments []string) string {
	isCode := false
	for index := 0; index < len(arguments); index++ {
		argument := arguments[index]
		switch offset := strings.IndexAny(argument, i.codeLetters+i.valueLetters+i.attachedLetters); {
		case !strings.HasPrefix(argument, "-") && !strings.HasPrefix(argument, "+"):
			if isCode {
				return maskCode(argument)
			}
			return argument
		case slices.Contains(strings.Fields(i.valueNames), argument):
			index++
		case strings.HasPrefix(argument, "--") || offset < 0:
		case strings.IndexByte(i.codeLetters, argument[offset]) >= 0 && len(argument) == len("-c"): // after a group such as -lc, the text is often a path
			return ""
		case strings.IndexByte(i.codeLetters, argument[offset]) >= 0:
			isCode = true
		case strings.IndexByte(i.valueLetters, argument[offset]) >= 0 && offset == len(argument)-1:
			index++
		}
	}
	return ""
}

// maskCode keeps the secrets of inline code out of a name, which no command masks.
func maskCode(code string) string {
	var formatter display.Formatter
	words := regexp.MustCompile(`(?:"[^"]*"|'[^']*'|\S)+`).FindAllString(code, -1)
	code = strings.Join(formatter.MaskArgv(words), " ")
	nestedWords := strings.Fields(strings.NewReplacer(`"`, " ", "'", " ").Replace(code))
	return strings.Join(formatter.MaskArgv(nestedWords), " ")
}

// DeriveName returns the default name of a script: its file name without the extension,
// looking past an interpreter such as python3.
func DeriveName(argv []string) string {
	const maxLength = 64
	name, script := filepath.Base(argv[0]), argv[0]
	if options, isInterpreter := findInterpreter(name); isInterpreter {
		script = options.findScript(argv[1:])
	}
	if script != "" {
		name = strings.TrimSuffix(filepath.Base(script), filepath.Ext(script))
	}
	name = strings.TrimLeft(regexp.MustCompile(`[^A-Za-z0-9._-]+`).ReplaceAllString(name, "_"), "._-")
	if name == "" {
		return "script"
	}
	return name[:min(len(name), maxLength)]
}
