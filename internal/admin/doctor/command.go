package doctor

import (
	"debug/elf"
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"

	"reprise/internal/base/cmdline"
	"reprise/internal/capture/shim"
)

const commandCheck = "command"

// unreplayableFunctions make calls that are recorded as a gap, at which a replay halts.
var unreplayableFunctions = map[string]string{
	"shmat": "System V shared memory", "io_uring_queue_init": "io_uring",
	"pcap_activate": "packet capture", "pcap_open_live": "packet capture",
}

// CheckCommand checks, without running it, that a command and the programs that it names can be recorded and replayed.
func CheckCommand(argv []string) Finding {
	paths, err := shim.ListPrograms(argv)
	chain := strings.Join(paths, " -> ")
	if err != nil {
		return NewFinding(commandCheck, StatusFailed, "%s: %v", chain, err)
	}
	program := paths[len(paths)-1]
	problems := listReplayProblems(program)
	if cmdline.IsShell(program) {
		for _, name := range listShellCommands(paths[:len(paths)-1], argv[1:]) {
			if isUserChanger(name) {
				continue // see CheckSteps
			}
			if childPaths, err := shim.ListPrograms([]string{name}); errors.Is(err, shim.ErrUnrecordable) {
				problems = append(problems, name+": "+err.Error())
			} else if err == nil {
				problems = append(problems, listReplayProblems(childPaths[len(childPaths)-1])...)
			}
		}
	}
	if len(problems) > 0 {
		return NewFinding(commandCheck, StatusWarning, "%s starts recorded, but may not replay whole. %s", chain, strings.Join(problems, ". "))
	}
	return NewFinding(commandCheck, StatusOK, "%s can be recorded; what it loads or starts is only checked by recording and replaying it once", chain)
}

func listReplayProblems(path string) (problems []string) {
	executable, err := elf.Open(path)
	if err != nil {
		return nil // shim.ListPrograms has parsed it
	}
	defer executable.Close()
	symbols, _ := executable.ImportedSymbols() // a static program has none
	for _, symbol := range symbols {
		if feature, isUnreplayable := unreplayableFunctions[symbol.Name]; isUnreplayable {
			problems = append(problems, path+": a replay halts where it uses "+feature)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(problems)))
}

// listShellCommands returns the distinct words in command position, in the scripts and in the arguments of a shell.
func listShellCommands(scriptPaths, arguments []string) (names []string) {
	const maxScriptSize = 1 << 20
	texts := slices.Clone(arguments)
	for _, path := range slices.Concat(scriptPaths, arguments) {
		if status, err := os.Stat(path); err == nil && status.Mode().IsRegular() && status.Size() <= maxScriptSize {
			if content, err := os.ReadFile(path); err == nil && !slices.Contains(content, 0) {
				texts = append(texts, string(content))
			}
		}
	}
	commandPattern := regexp.MustCompile("(?m)(?:^|[;&|(`])[ \t]*(?:(?:if|then|else|elif|do|while|until|exec|time|!|\\w+=\\S*)[ \t]+)*([\\w./+-]+)")
	for _, match := range commandPattern.FindAllStringSubmatch(strings.Join(texts, "\n\n"), -1) {
		names = append(names, match[1])
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
