// Package shim embeds the two executables that are built from client/, and starts a
// command under the recording one.
//
// The executables are never installed, so they cannot disagree with the Go code about a layout. record
// copies the recording one to a memory file and executes that in place of the command, with the ring's
// descriptor and the command's path in one added environment variable. The shim removes the variable,
// loads the command into its own process and from then on sees each system call.
package shim

import (
	"embed"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

//go:embed all:image
var images embed.FS

// FileName is that of the in-memory file of an Image.
const FileName = "reprise-shim"

// Image names one of the embedded executables.
type Image string

// The embedded executables.
const (
	RecordImage Image = "record"
	ReplayImage Image = "replay"
)

// Open returns a sealed, executable in-memory file with the image, so that nothing has
// to be installed and no other process can alter it.
func (image Image) Open() (*os.File, error) {
	content, err := images.ReadFile("image/" + string(image))
	if err != nil {
		return nil, errors.New("this binary was built without the shim; build it with 'make build'")
	}
	const name, flags = FileName, unix.MFD_CLOEXEC | unix.MFD_ALLOW_SEALING
	descriptor, err := unix.MemfdCreate(name, flags|unix.MFD_EXEC)
	if errors.Is(err, unix.EINVAL) { // before Linux 6.3 every such file is executable
		descriptor, err = unix.MemfdCreate(name, flags)
	}
	if errors.Is(err, unix.EACCES) {
		return nil, fmt.Errorf("create the shim's executable, which needs the sysctl vm.memfd_noexec below 2: %w", err)
	}
	if err != nil {
		return nil, fmt.Errorf("create the shim's executable: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	if _, err = file.Write(content); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write the shim's executable: %w", err), file.Close())
	}
	return file, nil
}

// GetDescriptorPath returns a path through which the calling process reaches file.
func GetDescriptorPath(file *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d", file.Fd())
}
