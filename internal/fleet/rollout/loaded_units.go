package rollout

// Only systemd knows which files make up a unit, and what they mean. `systemd-analyze verify` loads units as the
// manager does, needs no running manager, and with debug logging prints the result.

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// templateInstance is the instance that stands for a template.
const templateInstance = "@reprise-template."

// loadedUnit is what systemd has made of the files of a unit.
type loadedUnit struct {
	// paths has the fragment and the drop-ins, in the order in which they apply.
	paths []string
	// commands has the words of each ExecStart, quoted and with their specifiers expanded.
	commands []string
	// predecessors are the units that it is ordered after.
	predecessors []string
}

// ListUnitDirectories returns those of the system manager, by decreasing priority.
func ListUnitDirectories() ([]string, error) {
	output, err := exec.Command("systemd-analyze", "unit-paths").Output()
	if err != nil {
		return nil, fmt.Errorf("systemd-analyze unit-paths: %w", err)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n"), nil
}

// findFiles returns the paths below directories that match any of the valid glob patterns.
func findFiles(directories []string, patterns ...string) (paths []string) {
	for _, directory := range directories {
		for _, pattern := range patterns {
			matches, _ := filepath.Glob(filepath.Join(directory, pattern))
			paths = append(paths, matches...)
		}
	}
	return paths
}

// listUnitNames returns those that have a file, drop-ins or a link that enables them.
func listUnitNames(directories []string) (names []string) {
	for _, path := range findFiles(directories, "*.*", "*.wants/*", "*.requires/*") {
		name := strings.TrimSuffix(filepath.Base(path), ".d")
		if slices.Contains([]string{".service", ".target", ".socket", ".mount", ".automount", ".swap", ".path", ".timer"},
			filepath.Ext(name)) {
			names = append(names, strings.Replace(name, "@.", templateInstance, 1))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// loadUnits returns, by name, the units of directories that systemd can load.
// dropIns, as listDropIns returns them, take the place of the generated drop-ins.
func loadUnits(directories []string, dropIns map[string]string) (map[string]*loadedUnit, error) {
	stagingDirectory, err := os.MkdirTemp("", "reprise-units-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(stagingDirectory)
	stagedDropIns := map[string]string{}
	for _, path := range findFiles(directories, "*.d/*"+generatedSuffix) {
		stagedDropIns[filepath.Join(filepath.Base(filepath.Dir(path)), filepath.Base(path))] = ""
	}
	maps.Copy(stagedDropIns, dropIns)
	if err := writeDropIns(stagingDirectory, stagedDropIns); err != nil {
		return nil, err
	}
	command := exec.Command("systemd-analyze", append([]string{"verify", "--man=no", "--"},
		listUnitNames(directories)...)...)
	unitPath := strings.Join(append([]string{stagingDirectory}, directories...), ":")
	command.Dir = stagingDirectory // it also searches its working directory
	command.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug", "SYSTEMD_LOG_TARGET=console",
		"SYSTEMD_UNIT_PATH="+unitPath)
	dump, err := command.Output() // a defect of any unit fails it
	units := parseUnitDump(dump)
	if len(units) == 0 && err != nil {
		return nil, fmt.Errorf("systemd-analyze verify has loaded no unit: %w", err)
	}
	return units, nil
}

// parseUnitDump names a template as its file does.
func parseUnitDump(dump []byte) map[string]*loadedUnit {
	units, current, section := map[string]*loadedUnit{}, &loadedUnit{}, ""
	getName := func(name string) string { return strings.Replace(name, templateInstance, "@.", 1) }
	for line := range bytes.Lines(dump) {
		text := strings.Trim(string(line), "\t\n")
		key, value, _ := strings.Cut(text, ": ")
		switch name, isUnit := strings.CutPrefix(text, "-> Unit "); {
		case isUnit:
			current, section = &loadedUnit{}, ""
			units[getName(strings.TrimSuffix(name, ":"))] = current
		case strings.HasPrefix(text, "-> "):
			section = text
		case key == "Fragment Path", key == "DropIn Path":
			current.paths = append(current.paths, value)
		case key == "After":
			name, _, _ = strings.Cut(value, " ")
			current.predecessors = append(current.predecessors, getName(name))
		case key == "Command Line" && section == "-> ExecStart:":
			current.commands = append(current.commands, value)
		}
	}
	return units
}

// getTemplateName returns name itself unless it is an instance.
func getTemplateName(name string) string {
	if stem, _, isInstance := strings.Cut(name, "@"); isInstance {
		return stem + "@" + filepath.Ext(name)
	}
	return name
}

// findPredecessors returns the units that name is ordered after, directly or not, and their templates.
func findPredecessors(units map[string]*loadedUnit, name string) map[string]bool {
	isFound := map[string]bool{}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		if current := units[queue[0]]; current != nil {
			for _, predecessor := range current.predecessors {
				for _, found := range []string{predecessor, getTemplateName(predecessor)} {
					if !isFound[found] {
						isFound[found], queue = true, append(queue, found)
					}
				}
			}
		}
	}
	return isFound
}
