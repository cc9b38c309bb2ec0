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
	// generatedName sorts after the usual names, since drop-ins apply in that order.
	generatedName = "zzzz-reprise.conf"
	serviceSuffix = ".service"
)

// UnitDirectories are those of the system manager that people and packages write, by decreasing priority.
var UnitDirectories = []string{
	"/etc/systemd/system", "/run/systemd/system", "/usr/local/lib/systemd/system", "/lib/systemd/system", "/usr/lib/systemd/system",
}

// unitIndex lists the files of the services in some directories.
type unitIndex struct {
	fragments map[string]string   // by the name of a unit
	aliases   map[string][]string // likewise
	dropIns   map[string][]string // the directories NAME.d, by NAME
}

func readUnitIndex(directories []string) unitIndex {
	index := unitIndex{map[string]string{}, map[string][]string{}, map[string][]string{}}
	for _, directory := range directories {
		entries, _ := os.ReadDir(directory) // most hosts lack some
		for _, entry := range entries {
			path := filepath.Join(directory, entry.Name())
			target, _ := os.Readlink(path) // empty for a file
			switch name, isDropIns := strings.CutSuffix(entry.Name(), ".d"); {
			case !strings.HasSuffix("."+name, serviceSuffix):
			case isDropIns:
				index.dropIns[name] = append(index.dropIns[name], path)
			case strings.HasSuffix(target, serviceSuffix) && filepath.Base(target) != name:
				index.aliases[filepath.Base(target)] = append(index.aliases[filepath.Base(target)], name)
			default:
				index.fragments[name] = cmp.Or(index.fragments[name], path)
			}
		}
	}
	return index
}

// listFiles returns those that define a service, in the order in which systemd reads them.
func (i unitIndex) listFiles(name string) []string {
	stem, _, isInstance := strings.Cut(strings.TrimSuffix(name, serviceSuffix), "@")
	names, fragment := append([]string{name}, i.aliases[name]...), i.fragments[name]
	if template := stem + "@" + serviceSuffix; isInstance {
		names, fragment = append(names, template), cmp.Or(fragment, i.fragments[template])
	}
	for end := strings.LastIndex(stem, "-"); end > 0; end = strings.LastIndex(stem[:end], "-") {
		names = append(names, stem[:end+1]+serviceSuffix)
	}
	dropIns := map[string]string{}
	for _, owner := range append(names, "service") {
		for _, directory := range i.dropIns[owner] {
			entries, _ := os.ReadDir(directory) // systemd skips it too
			for _, entry := range entries {
				if filepath.Ext(entry.Name()) == ".conf" {
					dropIns[entry.Name()] = cmp.Or(dropIns[entry.Name()], filepath.Join(directory, entry.Name()))
				}
			}
		}
	}
	if fragment == "" {
		return nil
	}
	paths := []string{fragment}
	for _, fileName := range slices.Sorted(maps.Keys(dropIns)) {
		paths = append(paths, dropIns[fileName])
	}
	return paths
}

// service has the settings that decide the drop-in.
type service struct {
	isMarked         bool
	commands         []string
	syslogIdentifier string
	// maySetPath says that the service's PATH may differ from searchPath, in which systemd finds a program.
	maySetPath bool
	searchPath []string
	// obstacles has a reason for each setting or file with which the drop-in would stop the service, or have no effect.
	obstacles map[string]string
}

// readService parses the files of a service, followed by extraContent. It leaves an unmarked service empty.
func readService(paths []string, extraContent string) (service, error) {
	parsed := service{obstacles: map[string]string{}}
	var content []byte
	for index, path := range paths {
		part, _ := os.ReadFile(path) // systemd skips a dangling link too
		part = removeComments(part)
		if name := filepath.Base(path); index > 0 && name >= generatedName && bytes.Contains(part, []byte("ExecStart=")) {
			parsed.obstacles[name] = "sets ExecStart and does not sort before " + generatedName
		}
		content = append(append(content, part...), "\n\n"...)
	}
	if content = append(content, removeComments([]byte(extraContent))...); !bytes.Contains(content, []byte(markerKey)) {
		return parsed, nil
	}
	options, err := unit.DeserializeOptions(bytes.NewReader(content))
	for _, option := range options {
		if option.Section == "Service" {
			parsed.applySetting(option.Name, option.Value)
		}
	}
	return parsed, err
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

func (s *service) applySetting(name, value string) {
	switch name {
	case markerKey:
		s.isMarked = slices.Contains([]string{"yes", "true", "on", "1"}, strings.ToLower(value))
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
	if !s.isMarked || len(s.commands) == 0 {
		return "", nil
	}
	if names := slices.Sorted(maps.Keys(s.obstacles)); len(names) > 0 {
		return "", fmt.Errorf("%s %s", names[0], s.obstacles[names[0]])
	}
	// It omits the prefixes "@" and "|", with which the words are not the command's arguments.
	commandPattern := regexp.MustCompile(`(?s)^([-:+!]*)([\w/%][^\s"'\\]*)((?:\s|\\\r?\n).*)?$`)
	quotedPattern := regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`)
	separatorPattern := regexp.MustCompile(`\s;(?:\s|\\\r?\n)`)
	lines := []string{"# Generated by 'reprise rollout generate-units'.", "[Service]", "ExecStart="}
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

// GenerateDropIns writes to outputDirectory a drop-in for each marked service in unitDirectories.
// It leaves a service unchanged if it cannot put record before its commands, and reports that.
func GenerateDropIns(unitDirectories []string, outputDirectory, reprisePath string) error {
	index := readUnitIndex(unitDirectories)
	names := slices.AppendSeq(slices.Collect(maps.Keys(index.fragments)), maps.Keys(index.dropIns))
	slices.Sort(names)
	contents := map[string]string{}
	var errs []error
	for _, name := range slices.Compact(names) {
		parsed, err := readService(index.listFiles(name), "")
		if contents[name] = ""; err == nil {
			contents[name], err = parsed.formatDropIn(reprisePath)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s is not recorded: %w", name, err))
		}
	}
	for name, content := range contents {
		// An instance with files of its own needs at least an empty drop-in, which hides that of its template.
		stem, _, isInstance := strings.Cut(name, "@")
		if content != "" || isInstance && contents[stem+"@"+serviceSuffix] != "" {
			directory := filepath.Join(outputDirectory, name+".d")
			errs = append(errs, os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, generatedName), []byte(content), 0o644))
		}
	}
	return errors.Join(errs...)
}
