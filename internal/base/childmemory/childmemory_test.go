package childmemory

import (
	"bufio"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"reprise/testbed/require"
)

// startChild returns once the child has allocated size bytes.
func startChild(t *testing.T, size int) *exec.Cmd {
	const program = "import sys, time; data = b'x' * int(sys.argv[1]); print(flush=True); time.sleep(3600)"
	child := exec.CommandContext(t.Context(), "python3", "-c", program, strconv.Itoa(size))
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return child
}

func TestOnlyTheLargestChildIsKilledAboveTheSharedLimit(t *testing.T) {
	small, large := startChild(t, 100<<20), startChild(t, 200<<20)
	go EnforceLimit(t.Context(), readPrivateSize(os.Getpid())+280<<20, slog.New(slog.DiscardHandler))
	if err := large.Wait(); err == nil {
		t.Fatal("the large child has exited with 0, expected SIGKILL")
	}
	require.NoError(t, small.Process.Signal(syscall.SIGTERM))
	_ = small.Wait()
	if signal := small.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != syscall.SIGTERM {
		t.Errorf("the small child has ended with %v, expected SIGTERM", signal)
	}
}
