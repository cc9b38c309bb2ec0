package record

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/capture/launch"
)

// linkTimeout bounds all checks that precede one command.
const linkTimeout = 2 * time.Second

// commandSetting matches what the listing of `sudo -l` says about single commands. It would not apply to a linked one.
var commandSetting = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`Defaults!|(?:EXEC|INTERCEPT|LOG_INPUT|LOG_OUTPUT|MAIL):|\b(?:CHROOT|CWD|TIMEOUT|ROLE|TYPE|APPARMOR_PROFILE)=`)
})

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

// linkCommand returns argv with recordCommand before the command of sudo or runuser, or nil if run is empty or the host forbids that.
// sudo itself decides: it must list both commands as permitted, and must run recordCommand without a password.
func linkCommand(path string, argv, recordCommand []string, run, ringDirectory string) []string {
	index := findUserCommand(filepath.Base(path), argv)
	if run == "" || index == 0 || startsReprise(argv) {
		return nil
	}
	options, command := slices.Clone(argv[1:index]), argv[index:]
	if argv[index-1] != "--" {
		options = append(options, "--")
	}
	linked := slices.Concat(options, recordCommand, []string{"--run", run, "--"}, command)
	checks := [][]string{slices.Concat(options, recordCommand, []string{checkFlag, ringDirectory})}
	if filepath.Base(path) == "sudo" { // a listing precedes the attempt, whose denial sudo would report as an incident
		list := []string{"-n", "-l"}
		checks = [][]string{
			list, slices.Concat(list, linked), slices.Concat(list, options, command),
			slices.Concat(list, checks[0]), slices.Concat(list[:1], checks[0]),
		}
	} else if _, err := launch.FindExecutable(command[0]); err != nil {
		return nil // runuser reports that in its own words
	}
	if !runChecks(path, checks) {
		return nil
	}
	return slices.Concat(argv[:1], linked)
}

// runChecks reports whether path succeeds with each list of arguments, and prints no commandSetting.
// It does not wait for one that the caller may not kill.
func runChecks(path string, checks [][]string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), linkTimeout)
	defer cancel()
	path, _ = filepath.Abs(path) // an empty one fails
	result := make(chan bool, 1)
	go func() {
		result <- !slices.ContainsFunc(checks, func(arguments []string) bool {
			output, err := exec.CommandContext(ctx, path, arguments...).Output()
			return err != nil || commandSetting().Match(output)
		})
	}()
	select {
	case isPermitted := <-result:
		return isPermitted
	case <-ctx.Done():
		return false
	}
}
