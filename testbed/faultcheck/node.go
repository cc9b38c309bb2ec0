package faultcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"reprise/testbed/driver"
)

const (
	recoveryTimeout = 2 * time.Minute // turns a node that never recovers into an error
	pollInterval    = 50 * time.Millisecond
)

// node is a store, an agent or a worker: a child process with its own home.
type node struct {
	driver.Client
	name           string
	arguments      []string
	address        string // empty for an agent
	metricsAddress string
	process        *exec.Cmd // nil while the node is down
}

func (n *node) getDataDirectory() string { return filepath.Join(n.Home, "data") }

func (n *node) start() error {
	log, err := os.OpenFile(filepath.Join(n.Home, "node.log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command(n.Binary, n.arguments...)
	process.Env, process.Stderr = []string{"REPRISE_HOME=" + n.Home}, log
	// The kernel shares processors equally among sessions, and each script has its own.
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	n.process = process
	return nil
}

// kill returns an error if the node had ended by itself, which no fault may cause.
func (n *node) kill() error {
	process := n.process
	if process == nil {
		return nil
	}
	n.process = nil
	_ = process.Process.Kill()
	_ = process.Wait()
	if status := process.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGKILL {
		return fmt.Errorf("%s had ended by itself with %v; see %s/node.log", n.name, process.ProcessState, n.Home)
	}
	return nil
}

func (n *node) freeze() error { return n.process.Process.Signal(syscall.SIGSTOP) }

func (n *node) resume() error { return n.process.Process.Signal(syscall.SIGCONT) }

// waitUntil polls path on the node's metrics address until it answers 200 with a body that isDone accepts.
func (n *node) waitUntil(ctx context.Context, path string, isDone func(body string) bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.metricsAddress+path, nil)
	if err != nil {
		return err
	}
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}} // with no proxy
	var body []byte
	for {
		if response, err := client.Do(request); err == nil {
			body, err = io.ReadAll(response.Body)
			response.Body.Close()
			if err == nil && response.StatusCode == http.StatusOK && isDone(string(body)) {
				return nil
			}
		}
		if !sleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("%s did not recover within %v; its last %s was:\n%s", n.name, recoveryTimeout, path, verboseMetricLines.ReplaceAll(body, nil))
		}
	}
}

var (
	verboseMetricLines = regexp.MustCompile(`(?m)^(#|go_|process_|\w+_bucket).*\n`)
	panicLines         = regexp.MustCompile(`(?m)^(panic|fatal error): (.*\n){1,12}`)
)

// dumpGoroutines ends the node with SIGQUIT, which appends the stack of each goroutine to its log.
// It returns the start of any panic in that log.
func (n *node) dumpGoroutines() error {
	if n.process == nil {
		return nil
	}
	err := errors.Join(n.process.Process.Signal(syscall.SIGQUIT), n.resume())
	_ = n.process.Wait() // its exit status is 2
	n.process = nil
	if log, _ := os.ReadFile(filepath.Join(n.Home, "node.log")); panicLines.Match(log) {
		return fmt.Errorf("%s crashed: %s", n.name, panicLines.Find(log))
	}
	return err
}

func (n *node) waitUntilReady(ctx context.Context) error {
	return n.waitUntil(ctx, "/health", func(string) bool { return true })
}

// eraseDirectory keeps directory itself, which may be a mount point.
func eraseDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		removeError := error(syscall.ENOTEMPTY)
		for errors.Is(removeError, syscall.ENOTEMPTY) { // a refused script has added a file
			removeError = os.RemoveAll(filepath.Join(directory, entry.Name()))
		}
		err = errors.Join(err, removeError)
	}
	return err
}

func copyDirectory(ctx context.Context, source, target string) error {
	_, err := driver.Command{Arguments: []string{"cp", "-a", source + "/.", target}}.RunSuccessfully(ctx)
	return err
}

// corruptDirectory damages about half of the files: it inverts a byte, zeroes a block, truncates or deletes.
func corruptDirectory(directory string, random *rand.Rand) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && random.IntN(2) == 0 {
			err = corruptFile(path, random)
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) { // the node deleted or truncated it meanwhile
			return nil
		}
		return err
	})
}

func corruptFile(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size == 0 {
		return err
	}
	offset := random.Int64N(size)
	switch random.IntN(4) {
	case 0:
		return os.Remove(path)
	case 1:
		return file.Truncate(offset)
	case 2:
		_, err = file.WriteAt(make([]byte, min(4096, size-offset)), offset)
	default:
		value := []byte{0}
		if _, err = file.ReadAt(value, offset); err == nil {
			_, err = file.WriteAt([]byte{^value[0]}, offset)
		}
	}
	return err
}

func getFillerPath(directory string) string { return filepath.Join(directory, "filler") }

// fillFileSystem writes a file in directory until the file system reports ENOSPC.
func fillFileSystem(directory string) error {
	file, err := os.Create(getFillerPath(directory))
	block := make([]byte, 1<<20)
	for err == nil {
		_, err = file.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return file.Close()
	}
	return errors.Join(err, file.Close())
}
