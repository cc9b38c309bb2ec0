package faultcheck

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

//go:embed source/script.c
var scriptSource []byte

const shortIterationCount = 3 * batchSize

// Load is the scripts of one host.
type Load struct {
	Host           string
	ScriptCount    int
	Pause          time.Duration
	FillerSize     int
	LaunchInterval time.Duration
}

// RegisterFlags binds the fields of l, except Host, to command-line flags.
func (l *Load) RegisterFlags(flags *flag.FlagSet) {
	flags.IntVar(&l.ScriptCount, "scripts", 8, "number of scripts that last for the whole run")
	flags.DurationVar(&l.Pause, "pause", 10*time.Millisecond, "sleep of a script after every 50 accesses")
	flags.IntVar(&l.FillerSize, "filler", 40, "random bytes in each message")
	flags.DurationVar(&l.LaunchInterval, "launch-interval", 400*time.Millisecond, "interval at which short scripts start")
}

// estimateFillerBytes returns the incompressible bytes that the long scripts send in duration.
func (l Load) estimateFillerBytes(duration time.Duration) int64 {
	return int64(duration/max(l.Pause, time.Millisecond)) * int64(batchSize*l.ScriptCount*l.FillerSize)
}

// BuildScript compiles the script in directory and returns its path.
func BuildScript(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "script")
	if err := os.WriteFile(path+".c", scriptSource, 0o600); err != nil {
		return "", err
	}
	_, err := driver.Command{Arguments: []string{"cc", "-O2", "-Wall", "-Werror", "-o", path, path + ".c"}}.RunSuccessfully(ctx)
	return path, err
}

// Run records the scripts as run until the witness ends them. It returns an error if a script
// failed, which no fault of an agent or a store may cause.
func (l Load) Run(ctx context.Context, client driver.Client, run, scriptPath, witnessAddress string) error {
	connection, err := net.Dial("tcp4", witnessAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	peer := connection.RemoteAddr().(*net.TCPAddr)
	var scripts errgroup.Group
	launchScript := func(name string, iterationCount int) {
		name = l.Host + "." + name
		scripts.Go(func() error {
			_, err := client.NewCommand("record", "--run", run, "--name", name, "--", scriptPath, name,
				peer.IP.String(), strconv.Itoa(peer.Port), strconv.Itoa(iterationCount), fmt.Sprint(l.Pause.Nanoseconds()),
				strconv.Itoa(l.FillerSize), fmt.Sprint(time.Now().UnixNano())).RunSuccessfully(ctx)
			return err
		})
	}
	for index := range l.ScriptCount {
		launchScript(fmt.Sprintf("long%d", index), 0)
	}
	for index := 0; ctx.Err() == nil; index++ {
		if err := connection.SetReadDeadline(time.Now().Add(l.LaunchInterval)); err != nil {
			return errors.Join(err, scripts.Wait())
		}
		if _, err := io.Copy(io.Discard, connection); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.Join(err, scripts.Wait())
		}
		launchScript(fmt.Sprintf("short%d", index), shortIterationCount)
	}
	return errors.Join(ctx.Err(), scripts.Wait())
}
