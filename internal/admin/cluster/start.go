package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
)

// DefaultStartTimeout bounds the wait for a cluster to become ready.
const DefaultStartTimeout = time.Minute

const pollInterval = 5 * time.Millisecond

// LoadOrStart returns the configuration of the current home. If there is none, it
// first starts a local cluster. It never restarts a cluster that was stopped.
//
// A subprocess starts the nodes, so that the caller, which goes on to become the
// recorded script, keeps its descriptors and has no children.
func LoadOrStart(ctx context.Context) (*config.Config, error) {
	home, err := config.FindHome()
	if err != nil {
		return nil, err
	}
	configuration, err := config.LoadHome(home)
	isFirstStart := errors.Is(err, config.ErrNotConfigured) && home != config.FleetHome
	if err == nil {
		isFirstStart = configuration.IsFirstStartPending()
	}
	if !isFirstStart {
		return configuration, err
	}
	command, err := newSelfCommand(ctx, home, "cluster", "up")
	if err != nil {
		return nil, err
	}
	var message strings.Builder
	command.Stderr = &message
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("start the local cluster: %w: %s", err, strings.TrimSpace(strings.TrimPrefix(message.String(), "reprise: ")))
	}
	return config.LoadHome(home)
}

// Start creates the local cluster in home if necessary, starts the nodes that are not
// running and waits until all are ready. It marks the caller's descriptors close-on-exec.
func Start(ctx context.Context, home string) ([]NodeStatus, error) {
	if configuration, err := config.LoadHome(home); err == nil && configuration.Local == nil {
		return nil, requireLocal(configuration)
	}
	unlock, err := lockCluster(ctx, home)
	if err != nil {
		return nil, err
	}
	defer unlock()
	defer os.Remove(config.GetFirstStartPath(home))
	configuration, err := LoadOrCreateLocal(home)
	if err != nil {
		return nil, err
	}
	if err := issueLocalIdentities(configuration); err != nil {
		return nil, err
	}
	if err := createSharedMemoryDirectory(configuration); err != nil {
		return nil, err
	}
	// A node that inherited a pipe or a lock of the caller's parent would hold it forever.
	if err := unix.CloseRange(3, ^uint(0), unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return nil, fmt.Errorf("close_range (requires Linux 5.11): %w", err)
	}
	return startNodes(ctx, configuration)
}

// startNodes reconciles in a loop, because a node that was killed a moment ago still
// holds its lock at the first check.
func startNodes(ctx context.Context, configuration *config.Config) ([]NodeStatus, error) {
	isStarted := map[string]bool{}
	exits := make(chan error, len(listNodes(configuration)))
	for {
		nodes, err := GetStatus(context.WithoutCancel(ctx), configuration)
		if err != nil {
			return nil, err
		}
		var problems []string
		for _, status := range nodes {
			if status.State != node.StateReady {
				problems = append(problems, strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", status.Name, status.State, status.Reason), ": "))
			}
			if status.PID == 0 && !isStarted[status.Name] {
				isStarted[status.Name] = true
				if err := spawnNode(context.WithoutCancel(ctx), configuration.Home, status, exits); err != nil {
					return nil, fmt.Errorf("start %s: %w", status.Name, err)
				}
			}
		}
		if len(problems) == 0 {
			return nodes, nil
		}
		select {
		case err := <-exits:
			return nil, err
		case <-ctx.Done():
			return nil, fmt.Errorf("the cluster is not ready (%w): %s; the logs are in %s",
				ctx.Err(), strings.Join(problems, "; "), filepath.Dir(GetLogPath(configuration.Home, config.AgentName)))
		case <-time.After(pollInterval):
		}
	}
}

// spawnNode starts a node and reports to exits if it ends while the caller still runs.
func spawnNode(ctx context.Context, home string, status NodeStatus, exits chan<- error) error {
	arguments := []string{status.Role}
	if status.Role == RoleStore {
		arguments = append(arguments, "--name", status.Name)
	}
	command, err := newSelfCommand(ctx, home, arguments...)
	if err != nil {
		return err
	}
	logPath := GetLogPath(home, status.Name)
	log, err := openLog(logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		_ = command.Wait() // ProcessState describes any failure.
		exits <- fmt.Errorf("%s ended with %s; %s ends with: %s", status.Name, command.ProcessState, logPath, readLastLine(logPath))
	}()
	return nil
}

// newSelfCommand prepares a process of this binary in a session of its own, without a terminal.
func newSelfCommand(ctx context.Context, home string, arguments ...string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir = "/"
	command.Env = append(os.Environ(), config.HomeVariable+"="+home)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command, nil
}

// openLog opens a log for appending. It keeps one previous generation of a large log.
func openLog(path string) (*os.File, error) {
	const maxLogSize = 16 << 20
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if information, err := os.Stat(path); err == nil && information.Size() > maxLogSize {
		if err := os.Rename(path, path+".1"); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func readLastLine(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func createSharedMemoryDirectory(configuration *config.Config) error {
	if err := os.Mkdir(configuration.GetSharedMemoryDirectory(), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return configuration.CheckSharedMemoryOwner()
}
