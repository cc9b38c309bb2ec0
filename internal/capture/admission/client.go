package admission

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cgroup"
	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/model/event"
)

const (
	// responseMargin is how much longer than the admission timeout a client waits for the agent.
	responseMargin = 100 * time.Millisecond
	// refusalMargin is how much longer than the admission timeout it waits for a refusal to be durable.
	refusalMargin = 300 * time.Millisecond
	maxArgvSize   = 16 << 10
	// A client waits up to maxRestartWait for an agent, if one has run within maxDowntime.
	maxRestartWait, maxDowntime = 2 * time.Second, 5 * time.Second
)

// RunVariable is the environment variable that names the default run.
const RunVariable = "REPRISE_RUN"

// VolatileWarning follows the reason of a refusal that did not become durable in time.
const VolatileWarning = "; the run may not show this refusal"

// ErrNoAgent says that nothing listens on the socket.
var ErrNoAgent = errors.New("the agent is not running")

// ErrStopping is the response of an agent that admits no further script.
const ErrStopping AgentError = "the agent is stopping"

// ErrSkipped is the response for a step that the recording policy leaves out. That is no refusal.
const ErrSkipped AgentError = "the recording policy skips it"

// Client asks for admission. Its fields are those of the agent's configuration.
type Client struct {
	SocketPath string
	// SpoolDirectory is empty for a step. Its refusal is then on tmpfs, as the unsaved events of its caller are.
	SpoolDirectory   string
	AdmissionTimeout time.Duration
	// RingDirectory is modified every second while an agent runs. If it is empty, the client waits for no restart.
	RingDirectory string
	// MemoryLimits are those of Request.
	MemoryLimits []cgroup.MemoryLimit
	// IsRequired is that of Request.
	IsRequired bool
	// OnWarning, unless it is nil, gets a Response.Warning that is not empty.
	OnWarning func(warning string)
}

// Admit registers the calling process as script and returns the path of its ring. It
// gives script a random ID if it has none, and returns within the admission timeout plus
// refusalMargin whatever the agent and the disk do. Any error but ErrSkipped is a refusal, as of Refuse.
func (c Client) Admit(script *event.Script) (ringPath string, err error) {
	IdentifyScript(script)
	if script.IsStep() && !c.hasAgentRunRecently() { // a loop of steps does not wait for each
		return "", c.Refuse(script, 0, ErrNoAgent)
	}
	startTime, timeout := time.Now(), c.AdmissionTimeout+responseMargin
	ctx, cancel := context.WithTimeoutCause(context.Background(), timeout, fmt.Errorf("the agent did not respond within %v", timeout))
	defer cancel()
	abridged := abridgeScript(*script)
	request := Request{Version: Version, Script: &abridged, IsRequired: c.IsRequired, MemoryLimits: c.MemoryLimits,
		MemoryLimit: cgroup.GetLowestSize(c.MemoryLimits)}
	for {
		response, err := exchangeMessages(ctx, c.SocketPath, request)
		if err == nil {
			if response.Warning != "" && c.OnWarning != nil {
				c.OnWarning(response.Warning)
			}
			return response.RingPath, nil
		} else if errors.Is(err, ErrSkipped) {
			return "", err
		}
		if time.Since(startTime) >= min(c.AdmissionTimeout, maxRestartWait) || !c.isRestarting(err) {
			return "", c.Refuse(script, min(time.Since(startTime), timeout), err)
		}
		time.Sleep(retry.MinDelay)
	}
}

// isRestarting reports whether err may come from an agent that has just ended.
func (c Client) isRestarting(err error) bool {
	endErrors := []error{unix.ENOENT, unix.ECONNREFUSED, unix.ECONNRESET, unix.EPIPE, io.EOF, ErrStopping}
	if !slices.ContainsFunc(endErrors, func(target error) bool { return errors.Is(err, target) }) {
		return false
	}
	return c.hasAgentRunRecently()
}

func (c Client) hasAgentRunRecently() bool {
	info, err := os.Stat(c.RingDirectory)
	return err == nil && time.Since(info.ModTime()).Abs() < maxDowntime
}

// Refuse makes a refusal of script durable, for the agent to add to the run, and returns reason. It gives up, and
// says so, at the admission timeout plus refusalMargin, of which the script has already waited for elapsed.
func (c Client) Refuse(script *event.Script, elapsed time.Duration, reason error) error {
	IdentifyScript(script)
	ctx, cancel := context.WithTimeout(context.Background(), c.AdmissionTimeout+refusalMargin-elapsed)
	defer cancel()
	if err := c.saveRefusal(ctx, abridgeScript(*script), reason.Error()); err != nil {
		return fmt.Errorf("%w%s: %w", reason, VolatileWarning, err)
	}
	return reason
}

// RefuseWithoutConfiguration is RefuseWithoutRuntime for a record that has the runtime, and returns reason.
func RefuseWithoutConfiguration(arguments []string, reason error) error {
	convertStrings := func(texts []string) (pointers []*byte) {
		for _, text := range texts {
			pointers = append(pointers, newCString(text))
		}
		return pointers
	}
	RunWithoutSignals(func() {
		if !RefuseWithoutRuntime(convertStrings(arguments), convertStrings(os.Environ()), reason.Error()) {
			reason = fmt.Errorf("%w%s", reason, VolatileWarning)
		}
	})
	return reason
}

// IdentifyScript gives script a random ID and the PID of the caller, unless it has them.
func IdentifyScript(script *event.Script) {
	if script.ID == (event.ScriptID{}) {
		rand.Read(script.ID[:]) // never fails
	}
	if script.PID == 0 {
		script.PID = uint32(os.Getpid()) // the agent compares it with the PID in its own namespace
		script.ParentPID = uint32(os.Getppid())
		script.AncestorPIDs = ListAncestorPIDs(script.ParentPID)
	}
	var namespace unix.Stat_t
	if script.NetworkNamespace == 0 {
		_ = unix.Stat("/proc/self/ns/net", &namespace) // the inode stays 0, which means unknown
		script.NetworkNamespace = uint32(namespace.Ino)
	}
}

// replaceInvalidBytes maps each byte of text that is not UTF-8 to its own private-use character. JSON would map all of them to U+FFFD.
func replaceInvalidBytes(text string) string {
	const privateUseBase = 0xf700
	if utf8.ValidString(text) {
		return text
	}
	var replaced []byte
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && size == 1 {
			character = privateUseBase + rune(text[0])
		}
		replaced, text = utf8.AppendRune(replaced, character), text[size:]
	}
	return string(replaced)
}

// abridgeScript keeps a long command line within MaxMessageSize. The script's first access holds all of it.
// It appends a hash of the omitted part, since retention takes equal command lines for repetitions.
func abridgeScript(script event.Script) event.Script {
	const quotingSize = 3
	script.Argv = slices.Clone(script.Argv)
	for index, argument := range script.Argv {
		script.Argv[index] = replaceInvalidBytes(argument)
	}
	size := 0
	for index, argument := range script.Argv {
		if size+len(argument) > maxArgvSize {
			keptSize := max(0, maxArgvSize-size)
			digest := sha256.Sum256([]byte(strings.Join(script.Argv[index:], "\x00")[keptSize:]))
			script.Argv = append(script.Argv[:index:index], argument[:keptSize]+"..."+base32.StdEncoding.EncodeToString(digest[:10]))
			break
		}
		size += len(argument) + quotingSize
	}
	return script
}

// Flush returns once the host's agent has saved the refusals of the matching runs and all
// that their scripts did before the call, the end of each ended process included. run is
// a name or a glob. ctx bounds the wait.
func Flush(ctx context.Context, socketPath, run string) error {
	_, err := sendRequest(ctx, socketPath, Request{Version: Version, FlushRun: run})
	return err
}

// AgentError is a failure that the agent has reported.
type AgentError string

// Error returns the agent's message.
func (e AgentError) Error() string { return string(e) }

// ProbeRun does not exist, so flushing it has no effect.
const ProbeRun = "reprise-doctor-probe"

// CheckAgent returns an AgentError if the agent answers that it would refuse a script, or could not save it.
func CheckAgent(ctx context.Context, socketPath string) error {
	_, err := sendRequest(ctx, socketPath, Request{Version: Version, FlushRun: ProbeRun, NeedsHealth: true})
	return err
}

func sendRequest(ctx context.Context, socketPath string, request Request) (ringPath string, err error) {
	response, err := exchangeMessages(ctx, socketPath, request)
	return response.RingPath, err
}

func exchangeMessages(ctx context.Context, socketPath string, request Request) (Response, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil && ctx.Err() != nil {
		return Response{}, context.Cause(ctx)
	}
	if os.IsTimeout(err) { // which includes the EAGAIN of a full accept queue
		return Response{}, fmt.Errorf("the agent did not accept the connection: %w", err)
	}
	if err != nil {
		return Response{}, fmt.Errorf("%w: %w", ErrNoAgent, err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()

	var response Response
	if err = json.NewEncoder(connection).Encode(request); err == nil {
		err = readMessage(progressReader{connection, func() { stall.ReportProgress(ctx) }}, &response, &response.Version)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return Response{}, context.Cause(ctx)
	case err != nil:
		return Response{}, fmt.Errorf("request to the agent at %s: %w", socketPath, err)
	case response.Error != "":
		return Response{}, AgentError(response.Error)
	}
	return response, nil
}

// progressReader calls onRead for each part of a response. See WriteProgress.
type progressReader struct {
	connection net.Conn
	onRead     func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.onRead()
	return r.connection.Read(buffer)
}
