package rollout

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise/internal/base/atomicfile"
)

// markName is the file name of the drop-in that selects a service for GenerateDropIns.
const markName = "reprise-record.conf"

const markContent = `# Written by 'reprise rollout', and removed by 'reprise rollout --undo'.
[Service]
` + markerKey + "=yes\n"

func getMarkPath(unitDirectory, serviceName string) string {
	return filepath.Join(unitDirectory, serviceName+".d", markName)
}

// MarkDirectory receives the marks.
const MarkDirectory = "/etc/systemd/system"

// newServiceMatcher takes a glob pattern in which the suffix ".service" is optional.
func newServiceMatcher(pattern string) (func(name string) bool, error) {
	pattern = strings.TrimSuffix(pattern, serviceSuffix) + serviceSuffix
	if _, err := filepath.Match(pattern, ""); err != nil {
		return nil, fmt.Errorf("unit pattern %q: %w", pattern, err)
	}
	return func(name string) bool {
		isMatch, _ := filepath.Match(pattern, name) // the pattern is valid
		return isMatch
	}, nil
}

// MarkServices selects the services that match pattern for recording, with a drop-in in markDirectory.
// It returns the paths of the new drop-ins. A service whose commands cannot be wrapped gets an error and no drop-in.
func MarkServices(unitDirectories []string, markDirectory, pattern string, isDryRun bool) ([]string, error) {
	isMatch, err := newServiceMatcher(pattern)
	if err != nil {
		return nil, err
	}
	plan, err := planDropIns(unitDirectories, "/usr/bin/reprise", isMatch)
	if err != nil {
		return nil, err
	}
	errs := []error{plan.joinErrors(func(name string) bool { return isMatch(name) || isMatch(getTemplateName(name)) })}
	var changedPaths []string
	hasMatch := errs[0] != nil
	for _, name := range slices.Sorted(maps.Keys(plan.units)) {
		path, template := getMarkPath(markDirectory, name), getTemplateName(name)
		isRecorded := isMatch(name) && plan.contents[name] != "" && (template == name || !isMatch(template))
		hasMatch = hasMatch || isRecorded
		// A mark of release 0.5.0 has an order that can close a cycle, and is replaced also if the service is refused.
		content, err := os.ReadFile(path)
		if string(content) == markContent || !isRecorded && (err != nil || !isMatch(name)) {
			continue
		}
		if err = nil; !isDryRun {
			err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), atomicfile.WriteFile(path, []byte(markContent), 0o644))
		}
		if errs = append(errs, err); err == nil {
			changedPaths = append(changedPaths, path)
		}
	}
	if !hasMatch {
		errs = append(errs, fmt.Errorf("no service that systemd can load and that is not masked matches %q", pattern))
	}
	return changedPaths, errors.Join(errs...)
}

// UnmarkServices removes the drop-ins that MarkServices wrote for the services that match pattern, and returns their
// paths.
func UnmarkServices(markDirectory, pattern string, isDryRun bool) (changedPaths []string, err error) {
	isMatch, err := newServiceMatcher(pattern)
	if err != nil {
		return nil, err
	}
	var errs []error
	for _, path := range findFiles([]string{markDirectory}, "*.d/"+markName) {
		if !isMatch(strings.TrimSuffix(filepath.Base(filepath.Dir(path)), ".d")) {
			continue
		}
		if !isDryRun {
			if err := os.Remove(path); err != nil {
				errs = append(errs, err)
				continue
			}
			os.Remove(filepath.Dir(path)) // fails if the service has other drop-ins
		}
		changedPaths = append(changedPaths, path)
	}
	return changedPaths, errors.Join(errs...)
}
