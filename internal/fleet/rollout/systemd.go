package rollout

// A drop-in can only replace ExecStart, and a copy of the command would hide later edits of the unit. So the drop-in that MarkServices
// writes only marks the service, and a systemd generator derives the replacement from the present files at each reload.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/coreos/go-systemd/v22/unit"
)

const (
	markerKey = "X-RepriseRecord"
	// generatedSuffix ends the name of each generated drop-in.
	generatedSuffix = "+reprise.conf"
	serviceSuffix   = ".service"
	agentName       = "reprise-agent.service"
	// generatorDirectoryPrefix starts the directories that generators fill, all at the same time.
	generatorDirectoryPrefix = "/run/systemd/generator"
)

// service has the settings that decide the drop-in.
type service struct {
	isMarked         bool
	commands         []string
	syslogIdentifier string
	// dropInName sorts directly after the last file that sets ExecStart. Drop-ins apply in that order, and systemd reads
	// those of an unloaded service without a reload, so one that is added later still overrides the command.
	dropInName string
	// isEarly says that the service has no default dependencies. Units that other generators write, which are not
	// visible here, may then order it before the agent.
	isEarly bool
	// maySetPath says that the service's PATH may differ from searchPath, in which systemd finds a program.
	maySetPath bool
	searchPath []string
	// obstacles has a reason for each setting or file with which the drop-in would stop the service, or have no effect.
	obstacles map[string]string
}

// readService parses the files of a service. It leaves the service empty unless they mark it, or isSelected is true.
func readService(paths []string, isSelected bool) (service, error) {
	parsed, mayBeMarked := service{dropInName: "0" + generatedSuffix, obstacles: map[string]string{}}, isSelected
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		content, _ := os.ReadFile(path) // what is missed here shows in the comparison of the commands
		contents[index] = removeComments(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")))
		mayBeMarked = mayBeMarked || bytes.Contains(content, []byte(markerKey))
	}
	if !mayBeMarked {
		return parsed, nil
	}
	for index, path := range paths {
		options, err := unit.DeserializeOptions(bytes.NewReader(contents[index]))
		if err != nil {
			return parsed, fmt.Errorf("%s: %w", path, err)
		}
		for _, option := range options {
			if option.Section == "Service" {
				parsed.applySetting(option.Name, option.Value)
			} else if option.Name == "DefaultDependencies" {
				parsed.isEarly = !isTrue(option.Value)
			}
			if option.Name == "ExecStart" && index > 0 {
				parsed.dropInName = filepath.Base(path) + generatedSuffix
			}
			if option.Name == "ExecStart" && strings.HasPrefix(path, generatorDirectoryPrefix) {
				parsed.obstacles[path] = "sets ExecStart and is itself generated"
			}
		}
	}
	parsed.isMarked = parsed.isMarked || isSelected
	return parsed, nil
}

// removeComments precedes the parser, which takes a comment within a continued line for a part of the value. Systemd skips it.
func removeComments(content []byte) (remaining []byte) {
	for line := range bytes.Lines(content) {
		if text := bytes.TrimSpace(line); len(text) == 0 || text[0] != '#' && text[0] != ';' {
			remaining = append(remaining, line...)
		}
	}
	return remaining
}

func isTrue(value string) bool {
	return slices.Contains([]string{"yes", "y", "true", "t", "on", "1"}, strings.ToLower(value))
}

func (s *service) applySetting(name, value string) {
	switch name {
	case markerKey:
		s.isMarked = isTrue(value)
	case "SyslogIdentifier":
		s.syslogIdentifier = value
	case "ExecStart":
		s.commands = extendList(s.commands, value)
	case "ExecSearchPath":
		s.searchPath = extendList(s.searchPath, value)
	case "Environment", "PassEnvironment", "UnsetEnvironment":
		s.maySetPath = s.maySetPath || strings.Contains(value, "PATH")
	case "EnvironmentFile", "PAMName":
		s.maySetPath = true
	case "RootDirectory", "RootImage", "NoExecPaths":
		s.obstacles[name] = "may prevent the execution of reprise"
		if value == "" {
			delete(s.obstacles, name)
		}
	}
}

// extendList applies an assignment to a list, which an empty value resets.
func extendList(list []string, value string) []string {
	if value == "" {
		return nil
	}
	return append(list, value)
}

// resolveProgram returns the name by which record, which searches PATH, finds the program that systemd would have started.
func (s *service) resolveProgram(name string) (string, error) {
	const defaultSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	if !s.maySetPath || strings.Contains(name, "/") {
		return name, nil
	}
	searchPath := cmp.Or(strings.Join(s.searchPath, ":"), defaultSearchPath)
	for _, directory := range filepath.SplitList(searchPath) {
		if path, err := exec.LookPath(filepath.Join(directory, name)); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the program %s is not in %s", name, searchPath)
}

func (s *service) formatDropIn(reprisePath string) (string, error) {
	if len(s.commands) == 0 {
		return "", errors.New("it has no ExecStart")
	}
	if names := slices.Sorted(maps.Keys(s.obstacles)); len(names) > 0 {
		return "", fmt.Errorf("%s %s", names[0], s.obstacles[names[0]])
	}
	// It omits the prefixes "@" and "|", with which the words are not the command's arguments.
	commandPattern := regexp.MustCompile(`(?s)^([-:+!]*)([\w/%][^\s"'\\]*)((?:\s|\\\r?\n).*)?$`)
	quotedPattern := regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`)
	separatorPattern := regexp.MustCompile(`\s;(?:\s|\\\r?\n)`)
	lines := []string{"# Generated by 'reprise rollout generate-units'.", "[Unit]", "Wants=" + agentName}
	if !s.isEarly {
		lines = append(lines, "After="+agentName)
	}
	lines = append(lines, "[Service]", "ExecStart=")
	for index, command := range s.commands {
		match := commandPattern.FindStringSubmatch(command)
		if match == nil {
			return "", fmt.Errorf("ExecStart=%s has a quoted or escaped program, or the prefix @ or |", command)
		} else if separatorPattern.MatchString(quotedPattern.ReplaceAllString(command, "x")) {
			return "", fmt.Errorf("ExecStart=%s has several commands; give each its own ExecStart", command)
		}
		program, err := s.resolveProgram(match[2])
		if err != nil {
			return "", err
		}
		lines = append(lines, fmt.Sprintf("ExecStart=%s%s record -- %s%s", match[1], reprisePath, program, match[3]))
		if index == 0 && s.syslogIdentifier == "" { // the default is the name of the program
			lines = append(lines, "SyslogIdentifier="+filepath.Base(match[2]))
		}
	}
	return strings.Join(lines, "\n") + "\n", nil
}

// dropInPlan has, by the name of each marked service, its drop-in or the reason why it gets none.
type dropInPlan struct {
	units     map[string]*loadedUnit
	contents  map[string]string
	fileNames map[string]string
	errors    map[string]error
}

// planDropIns also takes the services that satisfy isSelected for marked. It lets systemd load the drop-ins, and
// withdraws each one with which a service would have other commands.
func planDropIns(unitDirectories []string, reprisePath string, isSelected func(name string) bool) (*dropInPlan, error) {
	units, err := loadUnits(unitDirectories, nil)
	if err != nil {
		return nil, err
	}
	plan := &dropInPlan{units, map[string]string{}, map[string]string{}, map[string]error{}}
	precedesAgent := findPredecessors(units, agentName)
	for name, loaded := range units {
		// A recorded node would record its own saves, and the agent would wait for itself.
		if filepath.Ext(name) != serviceSuffix || strings.HasPrefix(name, "reprise-") {
			continue
		}
		parsed, err := readService(loaded.paths, isSelected(name) || isSelected(getTemplateName(name)))
		if err == nil && parsed.isMarked && precedesAgent[name] {
			err = fmt.Errorf("it is ordered before %s, so it cannot wait for that", agentName)
		} else if err == nil && parsed.isMarked {
			plan.contents[name], err = parsed.formatDropIn(reprisePath)
			plan.fileNames[name] = parsed.dropInName
		}
		if err != nil {
			plan.errors[name] = err
		}
	}
	return plan, plan.verifyCommands(unitDirectories, reprisePath)
}

// listDropIns returns the content of each drop-in by its path in a directory of units.
func (p *dropInPlan) listDropIns() map[string]string {
	dropIns := map[string]string{}
	for name := range p.units {
		if template := getTemplateName(name); p.contents[template] != "" { // an empty drop-in hides that of the template
			dropIns[filepath.Join(name+".d", p.fileNames[template])] = ""
		}
		if p.contents[name] != "" {
			dropIns[filepath.Join(name+".d", p.fileNames[name])] = p.contents[name]
		}
	}
	return dropIns
}

func (p *dropInPlan) verifyCommands(unitDirectories []string, reprisePath string) error {
	wrappedUnits, err := loadUnits(unitDirectories, p.listDropIns())
	if err != nil {
		return err
	}
	for name, original := range p.units {
		wrapped := cmp.Or(wrappedUnits[name], &loadedUnit{})
		isSame := func(originalCommand, command string) bool {
			if p.contents[name] == "" {
				return command == originalCommand
			}
			command, isWrapped := strings.CutPrefix(command, reprisePath+" record -- ")
			directory, hasSuffix := strings.CutSuffix(command, "/"+originalCommand) // see resolveProgram
			return isWrapped && (command == originalCommand || hasSuffix && !strings.Contains(directory, " "))
		}
		if !slices.EqualFunc(original.commands, wrapped.commands, isSame) {
			p.contents[name] = ""
			p.errors[name] = fmt.Errorf("systemd would run %q in place of %q", wrapped.commands, original.commands)
		}
	}
	return nil
}

func (p *dropInPlan) joinErrors(isReported func(name string) bool) (err error) {
	for _, name := range slices.Sorted(maps.Keys(p.errors)) {
		if isReported(name) {
			err = errors.Join(err, fmt.Errorf("%s is not recorded: %w", name, p.errors[name]))
		}
	}
	return err
}

func writeDropIns(outputDirectory string, dropIns map[string]string) (err error) {
	for relativePath, content := range dropIns {
		path := filepath.Join(outputDirectory, relativePath)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644))
	}
	return err
}

// HasMarks reports whether any file in unitDirectories may mark a service.
func HasMarks(unitDirectories []string) bool {
	return slices.ContainsFunc(findFiles(unitDirectories, "*.service", "*service.d/*.conf"), func(path string) bool {
		content, _ := os.ReadFile(path) // systemd skips a dangling link too
		return bytes.Contains(content, []byte(markerKey))
	})
}

// GenerateDropIns writes to outputDirectory a drop-in for each marked service in unitDirectories.
// It leaves a service unchanged if it cannot put record before its commands, and reports that.
func GenerateDropIns(unitDirectories []string, outputDirectory, reprisePath string) error {
	plan, err := planDropIns(unitDirectories, reprisePath, func(string) bool { return false })
	if err != nil {
		return fmt.Errorf("no service is recorded: %w", err)
	}
	return errors.Join(plan.joinErrors(func(string) bool { return true }),
		writeDropIns(outputDirectory, plan.listDropIns()))
}
