package doctor

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
)

const (
	// maxShebangSize is how much of a file the kernel examines (BINPRM_BUF_SIZE).
	maxShebangSize = 256
	// maxProgramCount bounds a chain of interpreters, which may be circular.
	maxProgramCount = 8
)

// CheckCommand checks that the shim can enter program: a dynamically linked x86-64 ELF
// file, possibly behind #! lines and env(1), that is not Go and gains no privileges.
func CheckCommand(program string) Finding {
	const check = "command"
	chain, err := resolveProgram(program, nil)
	if err != nil {
		return NewFinding(check, StatusFailed, "%s: %v", strings.Join(chain, " -> "), err)
	}
	return NewFinding(check, StatusOK, "%s can be recorded", strings.Join(chain, " -> "))
}

// resolveProgram appends program and its interpreters to chain. An error concerns the last element.
func resolveProgram(program string, chain []string) ([]string, error) {
	path, _, err := launch.ResolveCommand([]string{program})
	if lookupError, isLookupError := errors.AsType[*exec.Error](err); isLookupError {
		return append(chain, program), lookupError.Err
	}
	chain = append(chain, path)
	if len(chain) > maxProgramCount {
		return chain, errors.New("too many levels of interpreters")
	}
	file, err := os.Open(path)
	if err != nil {
		return chain, err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, maxShebangSize))
	if err != nil {
		return chain, err
	}
	if bytes.HasPrefix(header, []byte(elf.ELFMAG)) {
		return chain, checkExecutable(file)
	}
	interpreter, err := parseShebang(header)
	if err != nil {
		return chain, err
	}
	return resolveProgram(interpreter, chain)
}

// parseShebang returns the program that runs a script. For env(1) that is the program that env runs.
func parseShebang(header []byte) (string, error) {
	firstLine, _, _ := strings.Cut(string(header), "\n")
	line, hasShebang := strings.CutPrefix(firstLine, "#!")
	words := strings.Fields(line)
	switch {
	case !hasShebang || len(words) == 0:
		return "", errors.New("neither an ELF file nor a script with a #! line")
	case strings.HasSuffix(line, "\r") && (len(words) == 1 || filepath.Base(words[0]) == "env"):
		return "", errors.New("the #! line ends with a carriage return: convert the file to LF line endings")
	}
	if filepath.Base(words[0]) == "env" {
		isProgram := func(word string) bool { return !strings.HasPrefix(word, "-") && !strings.Contains(word, "=") }
		if index := slices.IndexFunc(words[1:], isProgram); index >= 0 {
			return words[1+index], nil
		}
	}
	return words[0], nil
}

func checkExecutable(file *os.File) error {
	const consequence = "so it runs unrecorded, as a hidden component"
	information, err := file.Stat()
	if err != nil {
		return err
	}
	_, capabilityError := unix.Fgetxattr(int(file.Fd()), "security.capability", nil)
	if information.Mode()&(fs.ModeSetuid|fs.ModeSetgid) != 0 || capabilityError == nil {
		return fmt.Errorf("it is setuid, setgid or has file capabilities, %s; if it runs a command, put 'reprise record' inside it", consequence)
	}
	executable, err := elf.NewFile(file)
	if err != nil {
		return fmt.Errorf("invalid ELF file: %w", err)
	}
	hasInterpreter := slices.ContainsFunc(executable.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP })
	switch {
	case executable.Class != elf.ELFCLASS64 || executable.Machine != elf.EM_X86_64:
		return fmt.Errorf("it is not an x86-64 program (%v, %v), %s", executable.Class, executable.Machine, consequence)
	case executable.Section(".go.buildinfo") != nil:
		return fmt.Errorf("it is a Go program, %s", consequence)
	case !hasInterpreter:
		return fmt.Errorf("it is statically linked, %s", consequence)
	}
	return nil
}
