package node

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLockIsAcquiredOnceItsHolderHasExited(t *testing.T) {
	const pathVariable = "TEST_LOCK_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		file, err := acquireLock(path, 0)
		fmt.Println(err)
		time.Sleep(time.Minute)
		_ = file.Close()
		return
	}
	path := filepath.Join(t.TempDir(), "lock")
	holder := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	holder.Env = append(os.Environ(), pathVariable+"="+path)
	output, _ := holder.StdoutPipe() // Start reports the error too
	if err := holder.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = holder.Wait() })
	bufio.NewScanner(output).Scan()
	if _, err := acquireLock(path, 0); err == nil || !strings.Contains(err.Error(), fmt.Sprint("PID ", holder.Process.Pid)) {
		t.Fatalf("the error is %v, expected one with the PID of the holder", err)
	}
	time.AfterFunc(100*time.Millisecond, func() { _ = holder.Process.Kill() })
	file, err := acquireLock(path, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	_ = file.Close()
}
