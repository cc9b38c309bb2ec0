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
[Unit]
Wants=reprise-agent.service
After=reprise-agent.service

[Service]
` + markerKey + "=yes\n"

func getMarkPath(unitDirectory, serviceName string) string {
	return filepath.Join(unitDirectory, serviceName+".d", markName)
}

// matchServices returns the names that match the glob pattern, in which the suffix ".service" is optional.
func matchServices(names []string, pattern string) (matches []string, err error) {
	pattern = strings.TrimSuffix(pattern, serviceSuffix) + serviceSuffix
	for _, name := range names {
		isMatch, err := filepath.Match(pattern, name)
		if err != nil {
			return nil, fmt.Errorf("unit pattern %q: %w", pattern, err)
		} else if isMatch {
			matches = append(matches, name)
		}
	}
	return matches, nil
}

// MarkServices selects the services that match pattern for recording, with a drop-in in unitDirectories[0].
// It returns the paths of the new drop-ins. A service whose commands cannot be wrapped gets an error and no drop-in.
func MarkServices(unitDirectories []string, pattern string, isDryRun bool) (changedPaths []string, err error) {
	index := readUnitIndex(unitDirectories)
	names := slices.Sorted(maps.Keys(index.fragments))
	// A recorded node would record its own saves, and the agent would wait for itself.
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "reprise-") })
	if names, err = matchServices(names, pattern); err != nil {
		return nil, err
	} else if len(names) == 0 {
		return nil, fmt.Errorf("no service file matches %q; name an instance by its template, as in sync@", pattern)
	}
	var errs []error
	for _, name := range names {
		path := getMarkPath(unitDirectories[0], name)
		if content, _ := os.ReadFile(path); string(content) == markContent {
			continue
		}
		err := checkService(index, name)
		if err == nil && !isDryRun {
			err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), atomicfile.WriteFile(path, []byte(markContent), 0o644))
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s is not recorded: %w", name, err))
		} else {
			changedPaths = append(changedPaths, path)
		}
	}
	return changedPaths, errors.Join(errs...)
}

// checkService returns the error that GenerateDropIns would report for the service if it were marked.
func checkService(index unitIndex, name string) error {
	parsed, err := readService(index.listFiles(name), markContent)
	if err != nil {
		return err
	} else if len(parsed.commands) == 0 {
		return errors.New("it is masked, or has no ExecStart")
	}
	_, err = parsed.formatDropIn("reprise")
	return err
}

// UnmarkServices removes the drop-ins that MarkServices wrote for the services that match pattern, and returns their paths.
func UnmarkServices(unitDirectories []string, pattern string, isDryRun bool) (changedPaths []string, err error) {
	names, err := matchServices(slices.Sorted(maps.Keys(readUnitIndex(unitDirectories[:1]).dropIns)), pattern)
	errs := []error{err}
	for _, name := range names {
		path := getMarkPath(unitDirectories[0], name)
		if _, err := os.Lstat(path); err != nil {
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
