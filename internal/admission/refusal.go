package admission

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"reprise/internal/event"
)

// RefusalSuffix ends the name of each complete refusal file.
const RefusalSuffix = ".json"

// RefusalDirectoryMode lets every user add a file, and none list or replace another's.
const RefusalDirectoryMode = fs.ModeSticky | 0o733

// Refusal is the content of a refusal file.
type Refusal struct {
	Version int          `json:"version"`
	Script  event.Script `json:"script"`
	Reason  string       `json:"reason"`
}

// GetRefusalDirectory returns where the clients of the agent at socketPath leave refusal files.
func GetRefusalDirectory(socketPath string) string { return socketPath + ".refusals" }

// writeRefusal does not sync, since a script must not wait for a disk.
func writeRefusal(socketPath string, script *event.Script, reason string) error {
	content, err := json.Marshal(Refusal{Version: Version, Script: *script, Reason: reason})
	if err != nil {
		return err
	}
	directory := GetRefusalDirectory(socketPath)
	if err := os.MkdirAll(directory, 0o755); err != nil { // it is missing only if the agent has never run
		return err
	}
	path := filepath.Join(directory, script.ID.String())
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	return os.Rename(path, path+RefusalSuffix)
}

// ReadRefusal reads a file that any user may have created. Script.UID is the file's owner.
func ReadRefusal(path string) (*Refusal, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, errors.New("refusal is not a regular file")
	}
	var refusal Refusal
	if err := readMessage(file, &refusal, &refusal.Version); err != nil {
		return nil, fmt.Errorf("refusal: %w", err)
	}
	refusal.Script.UID = info.Sys().(*syscall.Stat_t).Uid
	return &refusal, nil
}
