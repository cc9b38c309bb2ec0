package cli

// A node reads its configuration when it starts, but a store starts child processes at any time. They inherit a copy
// of the file as the store has read it, so that an edit, or a mistake in it, does not stop them.

import (
	"io"
	"math"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/config"
)

// inheritedConfigVariable is set if the descriptor inheritedConfigDescriptor has that copy.
const inheritedConfigVariable, inheritedConfigDescriptor = "REPRISE_INHERITED_CONFIG", 3

// startConfig is the copy, or nil.
var startConfig atomic.Pointer[os.File]

var inheritStartConfig = sync.OnceFunc(func() {
	if os.Getenv(inheritedConfigVariable) != "" {
		_ = os.Unsetenv(inheritedConfigVariable) // it cannot fail for this name
		unix.CloseOnExec(inheritedConfigDescriptor)
		startConfig.Store(os.NewFile(inheritedConfigDescriptor, config.FileName))
	}
})

// keepStartConfig copies the file of configuration for the children of this process.
func keepStartConfig(configuration *config.Config) error {
	content, err := os.ReadFile(configuration.GetFilePath())
	if err != nil {
		return err
	}
	descriptor, err := unix.MemfdCreate(config.FileName, unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), config.FileName)
	_, err = file.Write(content)
	startConfig.Store(file)
	return err
}

func passStartConfig(child *exec.Cmd) {
	if file := startConfig.Load(); file != nil {
		child.ExtraFiles, child.Env = []*os.File{file}, append(os.Environ(), inheritedConfigVariable+"=1")
	}
}

// loadStartConfig is config.Load, unless this process has a copy. It then takes only the table secrets from the file,
// since the stores publish lists of secrets for the patterns that commands use.
func loadStartConfig() (*config.Config, error) {
	inheritStartConfig()
	file := startConfig.Load()
	if file == nil {
		return config.Load()
	}
	home, err := config.FindHome()
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return nil, err
	}
	configuration, err := config.Decode(home, content)
	if err != nil {
		return nil, err
	}
	return configuration, configuration.ReloadSecrets()
}
