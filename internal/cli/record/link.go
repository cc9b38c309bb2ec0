package record

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cmdline"
	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
)

// defaultCheckTimeout applies if ring.Launcher has no CheckTimeout.
const defaultCheckTimeout = 2 * time.Second

// findUserCommand returns the index of the command in the arguments of sudo or `runuser -u`. It returns 0 for any other program,
// and for options with which a check could prompt, or would not stand for the command.
func findUserCommand(program string, argv []string) int {
	index, hasUser := 1, false
	for index < len(argv) && strings.HasPrefix(argv[index], "-") && argv[index-1] != "--" {
		name, _, hasValue := strings.Cut(argv[index], "=")
		hasUser = hasUser || name == "-u" || name == "--user"
		switch name {
		case "--", "-n", "--non-interactive", "-H", "--set-home", "-E", "--preserve-env":
		case "-u", "--user", "-g", "--group":
			if !hasValue {
				index++
			}
		default:
			return 0
		}
		index++
	}
	if index >= len(argv) || strings.Contains(argv[index], "=") {
		return 0
	}
	isOption := func(argument string) bool { return strings.HasPrefix(argument, "-") }
	hasLaterOption := argv[index-1] != "--" && slices.ContainsFunc(argv[index:], isOption) // runuser takes those as its own
	if program == "sudo" || program == "runuser" && hasUser && !hasLaterOption {
		return index
	}
	return 0
}

// startsRecord reports whether command is `reprise record` already, possibly behind wrappers.
func startsRecord(command []string) bool {
	file := cmdline.FindScript(command).File
	index := slices.Index(command, file)
	isReprise := filepath.Base(file) == "reprise" || filepath.Base(file) == filepath.Base(os.Args[0])
	return isReprise && index >= 0 && slices.Index(command[index:], CommandName) == 1
}

// linkCommand returns argv with `reprise record` before the command of sudo or runuser, or nil if the launcher has no run or the host forbids that.
// sudo itself decides: it must list both commands as permitted, and must run `reprise record` without a password.
func linkCommand(path string, argv []string, launcher *ring.Launcher, ringDirectory string) []string {
	run, index := unix.ByteSliceToString(launcher.LinkedRun[:]), findUserCommand(filepath.Base(path), argv)
	if run == "" || index == 0 || startsRecord(argv[index:]) {
		return nil
	}
	options, command, recordCommand := slices.Clone(argv[1:index]), argv[index:], []string{os.Args[0], CommandName}
	if argv[index-1] != "--" {
		options = append(options, "--")
	}
	linked := slices.Concat(recordCommand, []string{"--run", run, "--"}, command)
	agentCheck := slices.Concat(recordCommand, []string{checkFlag, ringDirectory, command[0]})
	checks := []linkCheck{{arguments: slices.Concat(options, agentCheck)}}
	if filepath.Base(path) == "sudo" {
		checks = listSudoChecks(options, command, linked, agentCheck)
	}
	if !runChecks(path, checks, cmp.Or(time.Duration(launcher.CheckTimeout), defaultCheckTimeout)) {
		return nil
	}
	return slices.Concat(argv[:1], options, linked)
}

// listSudoChecks lists each command before the attempt, whose denial sudo would report as an incident.
func listSudoChecks(options, command, linked, agentCheck []string) []linkCheck {
	keepsEnvironment := slices.ContainsFunc(options, func(option string) bool { return option == "-E" || strings.HasPrefix(option, "--preserve-env") })
	list := slices.DeleteFunc(append([]string{"-n", "-l"}, options...), func(option string) bool { // a listing rejects these
		return slices.Contains([]string{"-E", "--preserve-env", "-H", "--set-home"}, option)
	})
	var listedCommand string
	return []linkCheck{
		{list[:2], func(listing string) bool { return isLinkHarmless(listing, keepsEnvironment) }},
		{arguments: slices.Concat(list, linked)},
		{slices.Concat(list, command), func(output string) bool { listedCommand = output; return true }},
		{arguments: slices.Concat(list, agentCheck)},
		{slices.Concat(list[:1], options, agentCheck), func(output string) bool { return isSameProgram(listedCommand, strings.TrimSpace(output)) }},
	}
}

// isSameProgram reports whether a command that sudo has listed runs the file at path. sudo and record may search other directories.
func isSameProgram(listedCommand, path string) bool {
	words := strings.Split(strings.TrimSpace(listedCommand), " ")
	listed, listedError := os.Stat(strings.Join(words[:min(len(words), 1+strings.Count(path, " "))], " "))
	found, foundError := os.Stat(path)
	return words[0] == path || listedError == nil && foundError == nil && os.SameFile(listed, found)
}

// linkCheck is a call of sudo or runuser that must succeed.
type linkCheck struct {
	arguments     []string
	acceptsOutput func(string) bool // nil accepts any
}

// runChecks reports whether path passes all checks within timeout. It does not wait for one that the caller may not kill.
func runChecks(path string, checks []linkCheck, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	path, _ = filepath.Abs(path) // an empty one fails
	result := make(chan bool, 1)
	go func() {
		result <- !slices.ContainsFunc(checks, func(check linkCheck) bool {
			command := exec.CommandContext(ctx, path, check.arguments...)
			command.Env = append(os.Environ(), "LC_ALL=C") // sudo translates the headings of its listing
			output, err := command.Output()
			return err != nil || check.acceptsOutput != nil && !check.acceptsOutput(string(output))
		})
	}()
	isPermitted := false
	select {
	case isPermitted = <-result:
	case <-ctx.Done():
	}
	if !isPermitted && ctx.Err() != nil {
		launch.ReportRefusal(fmt.Sprintf("the command of %s runs unrecorded: the checks of link_sudo exceeded admission_timeout (%v)", path, timeout))
	}
	return isPermitted
}
