package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/config"
	"reprise/internal/node"
)

// stopTimeout is how long a node has after SIGTERM before it gets SIGKILL.
const stopTimeout = 15 * time.Second

// Stop ends the nodes of a local cluster and keeps their data. The agent stops first,
// so that it can save what it has drained.
func Stop(ctx context.Context, configuration *config.Config) error {
	if err := requireLocal(configuration); err != nil {
		return err
	}
	unlock, err := lockCluster(ctx, configuration.Home)
	if err != nil {
		return err
	}
	defer unlock()
	agentError := stopNode(configuration.GetLockPath(config.AgentName))
	var stores errgroup.Group
	for _, member := range configuration.Groups[0].Stores {
		stores.Go(func() error { return stopNode(configuration.GetLockPath(member.Name)) })
	}
	err = errors.Join(agentError, stores.Wait())
	// The directories are not empty while a ring holds unsaved events, and then they stay.
	_ = os.Remove(configuration.Agent.RingDirectory)
	_ = os.Remove(configuration.GetSharedMemoryDirectory())
	_ = os.Remove(getFirstStartPath(configuration.Home))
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
