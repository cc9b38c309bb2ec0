package rollout

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"reprise/internal/fleet/config"
)

// generatorPaths are where systemd finds the generator of a package and of 'make install'.
var generatorPaths = []string{
	"/usr/lib/systemd/system-generators/reprise-generator",
	"/usr/local/lib/systemd/system-generators/reprise-generator",
}

// FindShell returns the path of ShellName beside this program.
// It fails unless every user can run that shell, since cron could otherwise not start their jobs.
func FindShell() (string, error) {
	executablePath, err := os.Executable()
	if err != nil {
		return "", err
	}
	shellPath, err := exec.LookPath(filepath.Join(filepath.Dir(executablePath), ShellName))
	if err != nil {
		return "", fmt.Errorf("use a reprise that 'make install' or a package has installed: %w", err)
	}
	for path := shellPath; path != "/"; path = filepath.Dir(path) {
		if info, err := os.Stat(path); err != nil || info.Mode()&0o001 == 0 {
			return "", fmt.Errorf("other users have no access to %s, so their jobs would not start", path)
		}
	}
	return shellPath, nil
}

// CheckGenerator fails unless systemd will run the generator that wraps the commands of marked services.
func CheckGenerator() error {
	for _, path := range generatorPaths {
		if _, err := exec.LookPath(path); err == nil {
			return nil
		}
	}
	return fmt.Errorf("none of %v exists: install the package, or run 'make install' with PREFIX=/usr/local", generatorPaths)
}

// CheckConfiguration fails if record would start a local cluster inside each service. ShellName has the same test.
func CheckConfiguration() error {
	home := cmp.Or(os.Getenv(config.HomeVariable), "/etc/reprise")
	if _, err := os.Stat(filepath.Join(home, config.FileName)); err != nil {
		return fmt.Errorf("no service is recorded on a host without a configuration: %w", err)
	}
	return nil
}

// ReloadSystemd makes a running systemd read the drop-ins. It restarts no service.
func ReloadSystemd() error {
	if _, err := os.Stat("/run/systemd/system"); err != nil {
		return nil // sd_booted(3): systemd reads them when it starts
	}
	if output, err := exec.Command("systemctl", "daemon-reload").CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl daemon-reload: %w: %s", err, output)
	}
	return nil
}
