// Package version identifies the build.
package version

import "runtime/debug"

// Release is the version of the product. The Makefile reads it for package names.
const Release = "0.5.0"

// GetVersion returns Release, followed by the commit if the build knows it.
func GetVersion() string {
	const abbreviatedLength = 12
	suffix := ""
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		for _, setting := range build.Settings {
			switch {
			case setting.Key == "vcs.revision":
				suffix = "+" + setting.Value[:min(abbreviatedLength, len(setting.Value))]
			case setting.Key == "vcs.modified" && setting.Value == "true":
				suffix += ".modified"
			}
		}
	}
	return Release + suffix
}
