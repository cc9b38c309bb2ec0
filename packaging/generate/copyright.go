package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// writeCopyright writes the project's notice, and the license of every module that the binary links.
func writeCopyright(path string) error {
	const format = `{{if .Standard}}Go standard library{{"\t"}}{{.Root}}{{else if not .Module.Main}}{{.Module.Path}} {{.Module.Version}}{{"\t"}}{{.Module.Dir}}{{end}}`
	listing, err := exec.Command("go", "list", "-deps", "-f", format, "./cmd/reprise").Output()
	if err != nil {
		return fmt.Errorf("list the modules of ./cmd/reprise: %w", err)
	}
	directories := map[string]string{}
	for line := range strings.Lines(string(listing)) {
		if module, directory, hasModule := strings.Cut(strings.TrimSpace(line), "\t"); hasModule {
			directories[module] = directory
		}
	}
	content := []byte("Reprise\nCopyright The Reprise authors.\n\nThe program includes the following software, under these terms.\n")
	for _, module := range slices.Sorted(maps.Keys(directories)) {
		content = fmt.Appendf(content, "\n==== %s ====\n\n", module)
		var licensePaths []string
		for _, pattern := range []string{"LICEN[SC]E*", "COPYING*", "NOTICE*"} {
			matches, _ := filepath.Glob(filepath.Join(directories[module], pattern)) // the pattern is valid
			licensePaths = append(licensePaths, matches...)
		}
		if len(licensePaths) == 0 {
			content = append(content, "See the source distribution of this software.\n"...)
		}
		for _, licensePath := range licensePaths {
			license, err := os.ReadFile(licensePath)
			if err != nil {
				return err
			}
			content = append(content, license...)
		}
	}
	return os.WriteFile(path, content, 0o644)
}
