package dispatch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/model/event"
	"reprise/internal/model/task"
	"reprise/internal/storage/store/storetest"
)

// faultVariable makes the test binary the child process of a Server, and names what happens to its tasks.
const faultVariable = "REPRISE_TEST_TASK_FAULT"

func TestMain(m *testing.M) {
	if _, isChild := os.LookupEnv(faultVariable); isChild {
		if Execute(context.Background(), os.Stdin, os.Stdout, nil) != nil {
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

var upperKind = task.Register("test-upper", func(_ context.Context, _ event.Log, input []byte) ([]byte, error) {
	switch os.Getenv(faultVariable) {
	case "kill":
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case "pause":
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		time.Sleep(time.Hour)
	case "fail":
		return nil, errors.New("the handler has failed")
	}
	return []byte(strings.ToUpper(string(input))), nil
})

type fleet struct {
	*testing.T
	authority *storetest.Cluster
	machines  []Machine
	revoked   string
}

func newFleet(t *testing.T) *fleet { return &fleet{T: t, authority: storetest.Start(t)} }

func (f *fleet) isRevoked(_ context.Context, holder pki.Principal) (bool, error) {
	return holder.Name == f.revoked, nil
}

// stalledListener stands for a machine that is paused once it has greeted a Pool and accepted its first task.
type stalledListener struct {
	net.Listener
	done <-chan struct{}
}

type stalledConnection struct {
	net.Conn
	done     <-chan struct{}
	readSize int
}

func (l stalledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &stalledConnection{Conn: connection, done: l.done}, err
}

func (c *stalledConnection) Read(buffer []byte) (int, error) {
	const handshakeSize = 16 << 10
	count, err := c.Conn.Read(buffer)
	if c.readSize += count; c.readSize > handshakeSize {
		<-c.done
	}
	return count, err
}

func (f *fleet) addMachine(fault string, configure func(*Server)) {
	name := fmt.Sprint("machine", len(f.machines))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		f.Fatal(err)
	}
	f.machines = append(f.machines, Machine{pki.RoleStore, name, listener.Addr().String()})
	if fault == "stall" {
		listener = stalledListener{listener, f.Context().Done()}
	}
	tasks := NewServer(2, func() *exec.Cmd {
		command := exec.Command(os.Args[0])
		command.Env = append(os.Environ(), faultVariable+"="+fault)
		return command
	}, f.isRevoked)
	if configure != nil {
		configure(tasks)
	}
	server := transport.Server{
		Identity: f.authority.IssueIdentity(name, pki.RoleStore), Protocol: "other", Streams: tasks,
		Logger: slog.New(slog.DiscardHandler),
	}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(f.Context(), listener) })
	f.Cleanup(func() {
		serving.Wait()
		tasks.Close()
	})
}

// newPool returns a Pool that has probed each machine once.
func (f *fleet) newPool(role pki.Role) *Pool {
	pool := NewPool(Options{
		Identity: f.authority.IssueIdentity("follower", role), IsRevoked: f.isRevoked, LocalCoreCount: 1,
		Logger: slog.New(slog.DiscardHandler),
	})
	for _, machine := range pool.updateMachines(f.machines) {
		pool.probeMachine(f.Context(), machine)
	}
	f.Cleanup(func() { pool.updateMachines(nil) })
	return pool
}

func (f *fleet) runTasks(pool *Pool, count int) {
	var tasks errgroup.Group
	for index := range count {
		tasks.Go(func() error {
			input := strings.Repeat(fmt.Sprint("task", index), 100_000)
			result, err := pool.RunTask(f.Context(), &task.Task{Kind: upperKind, Input: []byte(input)})
			if err == nil && string(result) != strings.ToUpper(input) {
				err = fmt.Errorf("task %d has a wrong result of %d bytes", index, len(result))
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		f.Fatal(err)
	}
}

func TestTasksSurviveTheFaultsOfAMachine(t *testing.T) {
	for _, fault := range []string{"kill", "pause", "stall", "fail"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.addMachine(fault, nil)
			f.addMachine("", nil)
			pool := f.newPool(pki.RoleStore)
			if count := pool.CountRemoteCores(); count != 4 {
				t.Fatalf("the pool has %d remote cores, expected 4", count)
			}
			const taskCount = 20
			f.runTasks(pool, taskCount)
			counts := pool.GetCounts()
			if counts.Repeated == 0 || counts.Local+counts.Remote != taskCount {
				t.Errorf("the counts are %+v, expected %d results and a repetition", counts, taskCount)
			}
			if isSuspended := pool.machines[0].suspension > 0; !isSuspended && fault != "fail" {
				t.Error("the faulty machine has not been suspended")
			}
		})
	}
}

func TestMachineRunsTasksInTurnOnItsConnections(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.addMachine("", nil)
	pool := f.newPool(pki.RoleStore)
	pool.local.slotCount = 0 // a busy machine is not overtaken
	f.runTasks(pool, 2)
	f.runTasks(pool, 2)
	if counts := pool.GetCounts(); counts != (Counts{Remote: 4}) {
		t.Errorf("the counts are %+v, expected 4 remote results", counts)
	}
}

func TestTasksStayLocalWithoutATrustedMachineOfTheSameBuild(t *testing.T) {
	for name, test := range map[string]struct {
		role      pki.Role
		revoked   string
		configure func(*Server)
	}{
		"another build":    {role: pki.RoleStore, configure: func(server *Server) { server.protocol += "0" }},
		"a reader":         {role: pki.RoleReader},
		"a worker":         {role: pki.RoleWorker},
		"revoked follower": {role: pki.RoleStore, revoked: "follower"},
		"revoked machine":  {role: pki.RoleStore, revoked: "machine0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.revoked = test.revoked
			f.addMachine("", test.configure)
			pool := f.newPool(test.role)
			f.runTasks(pool, 3)
			if counts := pool.GetCounts(); counts.Local != 3 || pool.CountRemoteCores() != 0 {
				t.Errorf("the counts are %+v with %d remote cores, expected only local results", counts, pool.CountRemoteCores())
			}
		})
	}
}

func FuzzExecute(f *testing.F) {
	payload, err := encodeRequest(f.Context(), &task.Task{Kind: upperKind, Input: []byte("input")})
	var seed strings.Builder
	if err = errors.Join(err, writeFrame(&seed, frameTask, payload)); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.String())
	f.Fuzz(func(t *testing.T, input string) {
		var output strings.Builder
		_ = Execute(t.Context(), strings.NewReader(input), &output, func([]byte) (event.Log, func() error, error) {
			return nil, nil, errors.New("no log")
		})
		for reader := strings.NewReader(output.String()); reader.Len() > 0; {
			if kind, _, err := readFrame(reader); err != nil || kind != frameResult && kind != frameError {
				t.Fatalf("the output has a frame of kind %d, with error %v", kind, err)
			}
		}
	})
}
