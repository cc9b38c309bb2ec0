package admission

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// RefusalDirectoryMode lets every user add a file, and none replace another's. Users can also
// read the directory, since they could not sync it otherwise.
const RefusalDirectoryMode = fs.ModeSticky | 0o777

const (
	refusalSuffix, refusalDirectorySuffix = ".json", ".refusals"
	// A refusal that is on tmpfs, and after flushDelay not on the disk, waits up to flushTimeout for the stores.
	flushDelay, flushTimeout = 100 * time.Millisecond, 300 * time.Millisecond
)

// ErrPolicyUnknown says that a refusal file has to wait until the configuration is valid.
var ErrPolicyUnknown = errors.New("the recording policy is unknown")

// Refusal is the content of a refusal file, which has its JSON, a line feed and the decimal checksum of that JSON.
type Refusal struct {
	Version int          `json:"version"`
	Time    int64        `json:"time"` // Unix nanoseconds
	Script  event.Script `json:"script"`
	Reason  string       `json:"reason"`
	// RecordArguments and DefaultRun, the value of RunVariable, stand for Script in a file of RefuseWithoutRuntime.
	RecordArguments []string `json:"record_arguments,omitempty"`
	DefaultRun      string   `json:"default_run,omitempty"`
}

// computeChecksum is the 64-bit FNV-1a. Package hash/fnv would allocate, which RefuseWithoutRuntime cannot.
func computeChecksum(content []byte) uint64 {
	const offsetBasis, prime = 0xcbf29ce484222325, 0x100000001b3
	checksum := uint64(offsetBasis)
	for _, value := range content {
		checksum = (checksum ^ uint64(value)) * prime
	}
	return checksum
}

// Encode returns the content of a refusal file.
func (r *Refusal) Encode() ([]byte, error) {
	content, err := json.Marshal(r)
	return fmt.Appendf(content, "\n%d", computeChecksum(content)), err
}

func decodeRefusal(input io.Reader) (*Refusal, error) {
	content, err := io.ReadAll(io.LimitReader(input, MaxMessageSize))
	if err != nil {
		return nil, err
	}
	content, checksum, _ := bytes.Cut(content, []byte("\n"))
	if string(checksum) != strconv.FormatUint(computeChecksum(content), 10) {
		return nil, errors.New("refusal does not match its checksum")
	}
	var refusal Refusal
	return &refusal, readMessage(bytes.NewReader(content), &refusal, &refusal.Version)
}

// ListRefusalDirectories returns where clients leave refusal files: beside the spool, which is on a disk,
// and beside the socket, in case that disk is full, hangs or is lost. A refusal has the same name and content in both.
func ListRefusalDirectories(spoolDirectory, socketPath string) [2]string {
	return [2]string{filepath.Clean(spoolDirectory) + refusalDirectorySuffix, socketPath + refusalDirectorySuffix}
}

// ReadBootID returns the ID of the current boot of this host.
func ReadBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}

// saveRefusal returns nil once the refusal is on a disk or on the stores. ctx bounds the wait.
func (c Client) saveRefusal(ctx context.Context, script event.Script, reason string) error {
	script.BootID, _ = ReadBootID() // the agent, which may read the file after a reboot, has a default
	refusal := Refusal{Version: Version, Time: time.Now().UnixNano(), Script: script, Reason: reason}
	content, err := refusal.Encode()
	if getFileSizeLimit() < uint64(len(content)) { // a link is short, and every user can read it
		const maxReasonSize = 160
		refusal.Script = event.Script{ID: script.ID, Run: script.Run, Name: script.Name, BootID: script.BootID,
			PID: script.PID, StartTime: script.StartTime, Caller: script.Caller}
		refusal.Reason = reason[:min(len(reason), maxReasonSize)]
		content, err = refusal.Encode()
	}
	if err != nil {
		return err
	}
	directories, name := ListRefusalDirectories(c.SpoolDirectory, c.SocketPath), script.ID.String()+refusalSuffix
	if c.SpoolDirectory == "" {
		err := startDurableWrite(filepath.Join(directories[1], name), content, true).wait(ctx)
		if errors.Is(err, errVolatile) {
			return nil
		}
		return err
	}
	primary := startDurableWrite(filepath.Join(directories[0], name), content, false)
	fallbackError := startDurableWrite(filepath.Join(directories[1], name), content, true).wait(ctx)
	if fallbackError != nil && !errors.Is(fallbackError, errVolatile) && errors.Is(primary.wait(ctx), errNoProcess) {
		primary = startDurableWrite(filepath.Join(directories[0], name), content, true) // nothing else would show the gap
	}
	if errors.Is(fallbackError, errVolatile) {
		diskContext, cancel := context.WithTimeout(ctx, flushDelay)
		defer cancel()
		if primary.wait(diskContext) != nil {
			flushContext, cancel := context.WithTimeoutCause(ctx, flushTimeout, errors.New("the stores did not save it in time"))
			defer cancel()
			if err = Flush(flushContext, c.SocketPath, script.Run); err == nil {
				return nil
			}
			fallbackError = fmt.Errorf("%w; %w", fallbackError, err)
		}
	}
	if err := primary.wait(ctx); err != nil && fallbackError != nil {
		return fmt.Errorf("%w; %w", err, fallbackError)
	}
	return nil
}

// ReadRefusal reads a file that any user may have created. Script.UID is the file's owner.
func ReadRefusal(path string) (*Refusal, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if errors.Is(err, unix.ELOOP) { // see fileWriter.linkTarget
		file, err = os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var input io.Reader = file
	if !info.Mode().IsRegular() {
		target := make([]byte, unix.PathMax)
		size, err := unix.Readlinkat(int(file.Fd()), "", target)
		if err != nil {
			return nil, errors.New("refusal is not a regular file")
		}
		input = bytes.NewReader(target[:size])
	}
	refusal, err := decodeRefusal(input)
	if err != nil {
		return nil, err
	}
	if refusal.RecordArguments != nil {
		digest := sha256.Sum256([]byte(info.Name()))
		refusal.Script = event.Script{ID: event.ScriptID(digest[:len(event.ScriptID{})]), StartTime: time.Unix(0, refusal.Time).UTC()}
	}
	refusal.Script.UID = info.Sys().(*syscall.Stat_t).Uid
	return refusal, nil
}
