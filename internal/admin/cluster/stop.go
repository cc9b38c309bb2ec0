package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
)

// stopTimeout is how long a node has after SIGTERM before it gets SIGKILL.
const stopTimeout = 15 * time.Second

// Stop ends the nodes of the local cluster in home and keeps their data. The agent stops
// first, so that it can save what it has drained. Stop does not read the configuration
// file, so a mistake in it cannot keep the nodes running.
func Stop(ctx context.Context, home string) error {
	layout := config.Config{Home: home, Local: &config.Local{}}
	agentLockPath := layout.GetLockPath(config.AgentName)
	if _, err := os.Stat(filepath.Dir(agentLockPath)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	unlock, err := lockCluster(ctx, home)
	if err != nil {
		return err
	}
	defer unlock()
	agentError := stopNode(agentLockPath)
	var stores errgroup.Group
	for index := range config.GroupSize {
		stores.Go(func() error { return stopNode(layout.GetLockPath(config.GetLocalStoreName(index))) })
	}
	err = errors.Join(agentError, stores.Wait())
	// The directories are not empty while a ring holds unsaved events, and then they stay.
	_ = os.Remove(layout.GetDefaultRingDirectory())
	_ = os.Remove(layout.GetSharedMemoryDirectory())
	_ = os.Remove(config.GetFirstStartPath(home))
	return err
}

func stopNode(lockPath string) error {
	if hasExited, err := SignalNode(lockPath, unix.SIGTERM, stopTimeout); hasExited || err != nil {
		return err
	}
	if hasExited, err := SignalNode(lockPath, unix.SIGKILL, stopTimeout); hasExited || err != nil {
		return err
	}
	return fmt.Errorf("the holder of %s did not exit within %v of SIGKILL", lockPath, stopTimeout)
}

// SignalNode sends signal to the node that holds lockPath, resumes the node if it is
// paused and waits up to timeout for it to exit. A stopped node counts as exited.
func SignalNode(lockPath string, signal unix.Signal, timeout time.Duration) (hasExited bool, err error) {
	pid, err := node.FindLockHolder(lockPath)
	if pid == 0 {
		return err == nil, err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(process)
	// The PID may have been reused before the descriptor was opened.
	if currentPID, err := node.FindLockHolder(lockPath); currentPID != pid {
		return err == nil, err
	}
	for _, signal := range []unix.Signal{signal, unix.SIGCONT} {
		if err := unix.PidfdSendSignal(process, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
			return false, fmt.Errorf("signal process %d: %w", pid, err)
		}
	}
	for deadline := time.Now().Add(timeout); ; {
		descriptors := []unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}
		readyCount, err := unix.Poll(descriptors, int(max(0, time.Until(deadline).Milliseconds())))
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0, err
		}
	}
}
