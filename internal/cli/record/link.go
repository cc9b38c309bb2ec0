package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/cmdline"
	"reprise/internal/capture/launch"
	"reprise/internal/fleet/config"
)

// defaultCheckTimeout applies if ring.Launcher has no CheckTimeout, and to the admission of a step.
const defaultCheckTimeout = 2 * time.Second

// findUserCommand returns the index of the command in the arguments of sudo. It returns 0 for options with which a
// check could prompt, or would not stand for the command.
func findUserCommand(argv []string) int {
	index := 1
	for index < len(argv) && strings.HasPrefix(argv[index], "-") && argv[index-1] != "--" {
		name, _, hasValue := strings.Cut(argv[index], "=")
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
	return index
}

// startsRecord reports whether command is `reprise record` already, possibly behind wrappers.
func startsRecord(command []string) bool {
	file := cmdline.FindScript(command).File
	index := slices.Index(command, file)
	isReprise := filepath.Base(file) == "reprise" || filepath.Base(file) == filepath.Base(os.Args[0])
	return isReprise && index >= 0 && slices.Index(command[index:], CommandName) == 1
}

// linkCommand returns argv with `reprise record --step` before the command of sudo, or nil if the host forbids that.
func linkCommand(path string, argv []string, ringPath string, timeout time.Duration) []string {
	index := findUserCommand(argv)
	if index == 0 || startsRecord(argv[index:]) {
		return nil
	}
	options, command := slices.Clone(argv[1:index]), argv[index:]
	if argv[index-1] != "--" {
		options = append(options, "--")
	}
	timeout = cmp.Or(timeout, defaultCheckTimeout)
	program, err := checkLink(path, options, command, os.Args[0], ringPath, timeout)
	if errors.Is(err, context.DeadlineExceeded) {
		reason := fmt.Errorf("the checks of link_sudo exceeded admission_timeout (%v)", timeout)
		if step, client, err := newStep(ringPath, command[0], command); err == nil {
			reason = client.Refuse(step, 0, reason)
		}
		launch.ReportRefusal(fmt.Sprintf("the command of %s runs unrecorded: %v", path, reason))
	}
	if err != nil {
		return nil
	}
	// The first argument lets `pgrep -f` find the script's command line. sudo takes its own name from the end of it.
	name := strings.Join(argv, " ") + " " + path
	return slices.Concat([]string{name}, options, listStepArguments(ringPath, program, command))
}

// CheckSudo returns nil if the command of `sudo OPTIONS COMMAND` would be linked, and otherwise what to change.
func CheckSudo(argv []string, ringDirectory string, timeout time.Duration) error {
	index := findUserCommand(argv)
	if index == 0 {
		return errors.New("use no variable and no other option than -u, -g, -n, -H and -E")
	}
	path, pathError := exec.LookPath(argv[0])
	launcher, launcherError := os.Executable()
	if err := cmp.Or(pathError, launcherError); err != nil {
		return err
	}
	options := slices.Clone(argv[1:index])
	if argv[index-1] != "--" {
		options = append(options, "--")
	}
	_, err := checkLink(path, options, argv[index:], launcher, filepath.Join(ringDirectory, "0.ring"), timeout)
	return err
}

// checkLink returns the file that sudo would execute for command. sudo itself decides: it must list both commands as
// permitted, and must run launcher without a password. Each is listed before the attempt, whose denial sudo would
// report as an incident.
func checkLink(path string, options, command []string, launcher, ringPath string,
	timeout time.Duration) (string, error) {
	keepsEnvironment := slices.ContainsFunc(options, func(option string) bool { return option == "-E" || strings.HasPrefix(option, "--preserve-env") })
	list := slices.DeleteFunc(append([]string{"-n", "-l"}, options...), func(option string) bool { // a listing rejects these
		return slices.Contains([]string{"-E", "--preserve-env", "-H", "--set-home"}, option)
	})
	agentCheck := []string{launcher, CommandName, checkFlag, filepath.Dir(ringPath), command[0]}
	permit := "permit this user `NOPASSWD: " + launcher + " record *` in sudoers, which permits it any command"
	var listedCommand, program string
	checks := []linkCheck{
		{list[:2], permit, func(listing string) error { return checkListing(listing, launcher, keepsEnvironment, permit) }},
		{slices.Concat(list, command), "permit the command itself in sudoers", func(output string) error {
			listedCommand = output
			return nil
		}},
		{arguments: slices.Concat(list, agentCheck), remedy: permit},
		{
			slices.Concat(list[:1], options, agentCheck),
			permit + "; give the target user a configuration that leads to this agent, as in " + config.FleetHome,
			func(output string) error {
				if program = strings.TrimSpace(output); !isSameProgram(listedCommand, program) {
					return errors.New("give the command's full path: secure_path and PATH lead to different files")
				}
				return nil
			},
		},
	}
	deadline := time.Now().Add(timeout)
	if err := runChecks(path, checks, timeout); err != nil {
		return "", err
	}
	linked := slices.Concat(list, []string{launcher}, listStepArguments(ringPath, program, command)[1:])
	return program, runChecks(path, []linkCheck{{arguments: linked, remedy: permit}}, time.Until(deadline))
}

// checkListing takes the output of `sudo -l`. sudo logs the listing of a command that it denies, so none is tried that
// no rule could match.
func checkListing(listing, launcher string, keepsEnvironment bool, permit string) error {
	isMatch := func(word string) bool {
		word = strings.TrimSuffix(word, ",")
		matches, _ := filepath.Match(word, launcher) // an invalid glob matches nothing
		return word == "ALL" || matches || word == filepath.Dir(launcher)+"/"
	}
	switch {
	case !slices.ContainsFunc(strings.Fields(listing), isMatch):
		return errors.New(permit)
	case !isLinkHarmless(listing, keepsEnvironment):
		return errors.New("give all rules of this user in sudoers the same tags, and no NOEXEC, CWD, Defaults!, " +
			"log_subcmds or other setting that depends on the command")
	}
	return nil
}

// isSameProgram reports whether a command that sudo has listed runs the file at path. sudo and record may search other directories.
func isSameProgram(listedCommand, path string) bool {
	words := strings.Split(strings.TrimSpace(listedCommand), " ")
	listed, listedError := os.Stat(strings.Join(words[:min(len(words), 1+strings.Count(path, " "))], " "))
	found, foundError := os.Stat(path)
	return words[0] == path || listedError == nil && foundError == nil && os.SameFile(listed, found)
}

// linkCheck is a call of sudo that must succeed.
type linkCheck struct {
	arguments   []string
	remedy      string             // for its failure
	checkOutput func(string) error // nil accepts any
}

func (c linkCheck) run(ctx context.Context, path string) error {
	command := exec.CommandContext(ctx, path, c.arguments...)
	command.Env = append(os.Environ(), "LC_ALL=C") // sudo translates the headings of its listing
	output, err := command.Output()
	if err != nil {
		return cmp.Or(ctx.Err(), errors.New(c.remedy))
	}
	if c.checkOutput == nil {
		return nil
	}
	return c.checkOutput(string(output))
}

// runChecks returns nil if path passes all checks within timeout. It does not wait for one that the caller may not
// kill.
func runChecks(path string, checks []linkCheck, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	path, _ = filepath.Abs(path) // an empty one fails
	result := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < len(checks) && err == nil; index++ {
			err = checks[index].run(ctx, path)
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
