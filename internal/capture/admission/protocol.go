// Package admission is the protocol between the commands on a host and its agent.
//
// A client connects to the agent's Unix socket, sends one JSON Request and receives one
// JSON Response. A refused script leaves a durable refusal file, so its gap reaches the
// run even if the agent is down or frozen at the time, or the host then loses power.
package admission

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"reprise/internal/base/cgroup"
	"reprise/internal/model/event"
)

// Version is the version of Request, Response and refusal files.
const Version = 1

// MaxMessageSize bounds a Request, a Response and a refusal file.
const MaxMessageSize = 256 << 10

// StepSocketName is a second socket of the agent, in its ring directory. It admits only steps, whose users need not
// be able to read the configuration or to reach the first.
const StepSocketName = "steps.sock"

// StepRefusalDirectoryName is where, in the ring directory, a step leaves its refusal.
const StepRefusalDirectoryName = StepSocketName + refusalDirectorySuffix

// Request has exactly one of Script and FlushRun.
type Request struct {
	Version int `json:"version"`
	// Script asks for a ring. The agent sets its UID, PID, Host and BootID, and its
	// HostAddresses if there are none. For a step it also sets the Run, and prefixes the Name with that of the Caller.
	Script *event.Script `json:"script,omitempty"`
	// MemoryLimits are those of the script's control groups. Release 0.5.0 has only MemoryLimit: the lowest, or 0.
	MemoryLimits []cgroup.MemoryLimit `json:"memory_limits,omitempty"`
	MemoryLimit  uint64               `json:"memory_limit,omitempty"`
	// IsRequired makes the agent refuse a script that it would admit with a Response.Warning. Earlier releases ignore it.
	IsRequired bool `json:"required,omitempty"`
	// FlushRun is a glob, or the name, of the runs to flush.
	FlushRun string `json:"flush_run,omitempty"`
	// NeedsCapacity makes a flush fail if the agent would refuse a script, and NeedsHealth also if it could not save
	// one. Earlier releases ignore them. Only the launcher of 0.5.0 sets NeedsCapacity.
	NeedsCapacity bool `json:"needs_capacity,omitempty"`
	NeedsHealth   bool `json:"needs_health,omitempty"`
}

// Response reports success unless Error is set.
type Response struct {
	Version  int    `json:"version"`
	RingPath string `json:"ring_path,omitempty"`
	Error    string `json:"error,omitempty"`
	// Warning is why the loss of an admitted script might leave no gap.
	Warning string `json:"warning,omitempty"`
}

// ReadRequest reads and validates one Request.
func ReadRequest(input io.Reader) (*Request, error) {
	var request Request
	if err := readMessage(input, &request, &request.Version); err != nil {
		return nil, err
	}
	if (request.Script == nil) == (request.FlushRun == "") {
		return nil, errors.New("request must have exactly one of script and flush_run")
	}
	return &request, nil
}

// WriteResponse reports err, or else ringPath.
func WriteResponse(output io.Writer, ringPath string, err error) error {
	response := Response{Version: Version, RingPath: ringPath}
	if err != nil {
		response = Response{Version: Version, Error: err.Error()}
	}
	return json.NewEncoder(output).Encode(response)
}

// WriteAdmission reports ringPath, and warning unless it is nil.
func WriteAdmission(output io.Writer, ringPath string, warning error) error {
	response := Response{Version: Version, RingPath: ringPath}
	if warning != nil {
		response.Warning = warning.Error()
	}
	return json.NewEncoder(output).Encode(response)
}

// WriteProgress tells a client to go on waiting for the response. It writes white space, which a decoder of JSON skips.
func WriteProgress(output io.Writer) error {
	_, err := io.WriteString(output, "\n")
	return err
}

// readMessage decodes message, of which version is a field.
func readMessage(input io.Reader, message any, version *int) error {
	if err := json.NewDecoder(io.LimitReader(input, MaxMessageSize)).Decode(message); err != nil {
		return fmt.Errorf("read a message of at most %d bytes: %w", MaxMessageSize, err)
	}
	if *version != Version {
		return fmt.Errorf("message has version %d, expected %d", *version, Version)
	}
	return nil
}
