package faultcheck

import (
	"context"
	"embed"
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

//go:embed source
var sources embed.FS

const shortIterationCount = 3 * batchSize

// Load is the scripts of one host.
type Load struct {
	Host        string
	ScriptCount int
	// TreeCount is the number of long forking scripts, and of long threaded ones. Unless it is 0, short ones start too.
	TreeCount int
	// ConcurrentWriterCount is the number of scripts that talk to each other and race on the reference server's service.
	ConcurrentWriterCount int
	Pause                 time.Duration
	FillerSize            int
	LaunchInterval        time.Duration
}

// RegisterFlags binds the fields of l, except Host, to command-line flags.
func (l *Load) RegisterFlags(flags *flag.FlagSet) {
	flags.IntVar(&l.ScriptCount, "scripts", 8, "number of scripts that last for the whole run")
	flags.IntVar(&l.TreeCount, "trees", 1, "number of forking scripts, and of threaded scripts, that last for the whole run")
	flags.IntVar(&l.ConcurrentWriterCount, "concurrent-writers", 3, "number of scripts that talk to each other and race on a hidden service")
	flags.DurationVar(&l.Pause, "pause", 10*time.Millisecond, "sleep of a script after every 50 accesses")
	flags.IntVar(&l.FillerSize, "filler", 40, "random bytes in each message")
	flags.DurationVar(&l.LaunchInterval, "launch-interval", 400*time.Millisecond, "interval at which short scripts start")
}

// estimateFillerBytes returns the incompressible bytes that the long scripts send in duration.
func (l Load) estimateFillerBytes(duration time.Duration) int64 {
	return int64(duration/max(l.Pause, time.Millisecond)) * int64(batchSize*(l.ScriptCount+(2+extraThreadCount)*l.TreeCount)*l.FillerSize)
}

// BuildPrograms compiles the script and the concurrent writer in a new subdirectory of directory, and returns that.
func BuildPrograms(ctx context.Context, directory string) (string, error) {
	directory, err := os.MkdirTemp(directory, "programs")
	if err == nil {
		err = os.CopyFS(directory, sources)
	}
	for _, name := range []string{"script", "concurrent-writer"} {
		if err == nil {
			_, err = driver.Command{Directory: directory, Arguments: []string{"cc", "-O2", "-Wall", "-Werror", "-pthread", "-o", name, "source/" + name + ".c"}}.RunSuccessfully(ctx)
		}
	}
	return directory, err
}

// Run records the scripts as run until the reference server ends them. It returns an error if a script
// failed, which no fault of an agent or a store may cause.
func (l Load) Run(ctx context.Context, client driver.Client, run, programDirectory, referenceServerAddress string) error {
	connection, err := net.Dial("tcp4", referenceServerAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	go reportStealTime(connection, l.Host)
	peer := connection.RemoteAddr().(*net.TCPAddr)
	var scripts errgroup.Group
	launchScript := func(name string, kind scriptKind, iterationCount int) {
		name = l.Host + "." + name
		scripts.Go(func() error {
			result, err := client.NewCommand("record", "--run", run, "--name", name, "--", filepath.Join(programDirectory, "script"), name,
				peer.IP.String(), strconv.Itoa(peer.Port), strconv.Itoa(iterationCount), fmt.Sprint(l.Pause.Nanoseconds()),
				strconv.Itoa(l.FillerSize), fmt.Sprint(readMonotonicClock()), fmt.Sprint(kind)).RunSuccessfully(ctx)
			if err != nil || kind == kindSingle {
				return err
			}
			return sendOutput(referenceServerAddress, name, result.Stdout)
		})
	}
	for index := range l.ScriptCount {
		launchScript(fmt.Sprintf("long%d", index), kindSingle, 0)
	}
	for index := range l.TreeCount {
		launchScript(fmt.Sprintf("forking%d", index), kindForking, 0)
		launchScript(fmt.Sprintf("threaded%d", index), kindThreaded, 0)
	}
	for _, name := range l.listConcurrentWriterNames() {
		scripts.Go(func() error {
			result, err := client.NewCommand("record", "--run", getConcurrentWriterRun(run, name), "--name", name, "--", filepath.Join(programDirectory, "concurrent-writer"), name,
				peer.IP.String(), strconv.Itoa(peer.Port), fmt.Sprint(l.Pause.Nanoseconds())).Run(ctx)
			if err != nil || result.ExitStatus != concurrentWriterExitStatus {
				return errors.Join(err, fmt.Errorf("%s exited with %d, expected %d: %s", name, result.ExitStatus, concurrentWriterExitStatus, result.Stderr))
			}
			return sendOutput(referenceServerAddress, name, result.Stdout)
		})
	}
	for index := 0; ctx.Err() == nil; index++ {
		if err := connection.SetReadDeadline(time.Now().Add(l.LaunchInterval)); err != nil {
			return errors.Join(err, scripts.Wait())
		}
		if _, err := io.Copy(io.Discard, connection); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.Join(err, scripts.Wait())
		}
		launchScript(fmt.Sprintf("short%d", index), kindSingle, shortIterationCount)
		if l.TreeCount > 0 && index%2 == 0 {
			launchScript(fmt.Sprintf("tree%d", index), []scriptKind{kindForking, kindThreaded}[index/2%2], shortIterationCount)
		}
	}
	return errors.Join(ctx.Err(), scripts.Wait())
}

func (l Load) listConcurrentWriterNames() (names []string) {
	for index := range l.ConcurrentWriterCount {
		names = append(names, fmt.Sprintf("%s.concurrent-writer%d", l.Host, index))
	}
	return names
}

// sendOutput gives the reference server the standard output of script name, whose order no single access log determines.
func sendOutput(referenceServerAddress, name, output string) error {
	connection, err := net.Dial("tcp4", referenceServerAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := writeHeader(connection, kindOutput, name); err != nil {
		return err
	}
	_, err = io.WriteString(connection, output)
	err = errors.Join(err, connection.(*net.TCPConn).CloseWrite())
	_, readError := io.Copy(io.Discard, connection) // end of file shows that the reference server has accepted the connection
	return errors.Join(err, readError)
}
