package config

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
)

const (
	// HomeVariable is the environment variable that selects the home.
	HomeVariable = "REPRISE_HOME"
	// FleetHome is the home of a host that belongs to a fleet.
	FleetHome = "/etc/reprise"
	// FileName is the name of the configuration file in the home.
	FileName = "reprise.toml"
)

// FindHome returns the absolute path of the directory that holds the configuration:
// REPRISE_HOME, else /etc/reprise if it exists, else the XDG data directory.
func FindHome() (string, error) {
	return findHome(FleetHome)
}

func findHome(fleetHome string) (string, error) {
	if home := os.Getenv(HomeVariable); home != "" {
		return filepath.Abs(home)
	}
	if _, err := os.Stat(fleetHome); err == nil {
		return fleetHome, nil
	}
	return findDataHome()
}

func findDataHome() (string, error) {
	// The XDG specification says to ignore a relative path.
	if dataHome := os.Getenv("XDG_DATA_HOME"); filepath.IsAbs(dataHome) {
		return filepath.Join(dataHome, "reprise"), nil
	}
	userHome, err := findUserHome()
	if err != nil {
		return "", fmt.Errorf("set %s: %w", HomeVariable, err)
	}
	return filepath.Abs(filepath.Join(userHome, ".local", "share", "reprise"))
}

// findUserHome falls back on the password database, because systemd services have no HOME.
func findUserHome() (string, error) {
	if home := os.Getenv("HOME"); home != "" {
		return home, nil
	}
	account, err := user.Current()
	if err != nil {
		return "", err
	}
	return account.HomeDir, nil
}
