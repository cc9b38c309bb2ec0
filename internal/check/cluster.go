package check

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/config"
)

// ClusterCommand is the hidden command that calls ServeCluster.
const ClusterCommand = "check-cluster"

// Temporary directories are in memory, which no host of an attempt mirrors.
const memoryDirectory, directoryPrefix = "/dev/shm", "reprise-check-"

// agentSettings keep a loaded machine from refusing a script.
const agentSettings = "\n[agent]\nadmission_timeout = \"1m\"\n"

// privateCluster records a failing attempt. In the user's cluster that would look like a failure of the fleet, at the real addresses.
type privateCluster struct {
	directory, runPrefix string
	owner                *exec.Cmd
	input                io.Closer
	waitUntilReady       func() error
	configuration        *config.Config
}

// startCluster returns before the cluster is ready. Its owner is a process of its own, which removes it even if the caller is killed.
func startCluster(ctx context.Context) (*privateCluster, error) {
	const nameSize = 6
	directory, err := os.MkdirTemp(memoryDirectory, directoryPrefix)
	if err != nil {
		return nil, err
	}
	started := &privateCluster{directory: directory, runPrefix: "check-" + strings.ToLower(rand.Text()[:nameSize])}
	started.owner = exec.CommandContext(context.WithoutCancel(ctx), "/proc/self/exe", ClusterCommand, directory)
	started.owner.Stderr, started.owner.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	output, outputErr := started.owner.StdoutPipe()
	started.input, err = started.owner.StdinPipe()
	if err := errors.Join(err, outputErr, started.owner.Start()); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	started.waitUntilReady = sync.OnceValue(func() (err error) {
		if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
			return fmt.Errorf("the cluster for the attempts did not start: %w", err)
		}
		started.configuration, err = config.LoadHome(started.getHome())
		return err
	})
	return started, nil
}

func (c *privateCluster) getHome() string { return filepath.Join(c.directory, "home") }

func (c *privateCluster) listDirectories() []string {
	return []string{c.getHome(), c.configuration.GetSharedMemoryDirectory()}
}

func (c *privateCluster) formatRunName(number int) string {
	return fmt.Sprint(c.runPrefix, "-", number)
}

// exportRun returns the path of a file that lasts until stop.
func (c *privateCluster) exportRun(ctx context.Context, run string) (string, error) {
	path := filepath.Join(c.directory, run+".reprise")
	command := exec.CommandContext(ctx, "/proc/self/exe", "export", run, "-o", path)
	command.Env = append(os.Environ(), config.HomeVariable+"="+c.getHome())
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("export the failing attempt: %w: %s", err, output)
	}
	return path, nil
}

func (c *privateCluster) stop() error { return errors.Join(c.input.Close(), c.owner.Wait()) }

// ServeCluster starts a local cluster in a directory of startCluster, writes a line to output, and removes both at the end of input.
func ServeCluster(ctx context.Context, directory string, input io.Reader, output io.Writer) (err error) {
	served := &privateCluster{directory: directory}
	home := served.getHome()
	if filepath.Dir(directory) != memoryDirectory || !strings.HasPrefix(filepath.Base(directory), directoryPrefix) {
		return fmt.Errorf("%q is not a temporary directory of a check", directory)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := os.Mkdir(home, 0o700); err != nil {
		return err
	}
	configuration, err := cluster.LoadOrCreateLocal(home)
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, cluster.Stop(ctx, home), os.RemoveAll(configuration.GetSharedMemoryDirectory()))
	}()
	settings, err := os.ReadFile(configuration.GetFilePath())
	if err := errors.Join(err, os.WriteFile(configuration.GetFilePath(), append(settings, agentSettings...), 0o600)); err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, cluster.DefaultStartTimeout)
	defer cancel()
	if _, err := cluster.Start(startContext, home); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(output, "ready") // the reader may have ended
	_, err = io.Copy(io.Discard, input)
	return err
}
