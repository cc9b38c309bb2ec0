package cli

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cgroup"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/dispatch"
	"reprise/internal/storage/quorum"
)

// tasksFlag makes `reprise store` or `reprise worker` the child process that runs the tasks of followers.
const tasksFlag = "run-tasks"

// taskHeapLimit is the soft limit of such a process. Together they get at most a quarter of the memory.
const taskHeapLimit = 512 << 20

// readMemorySize returns the memory of the machine or the limit of the control group, or 0 if it is unknown.
func readMemorySize() uint64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)
	return min(system.Totalram*uint64(system.Unit), cgroup.ReadMemoryLimit(os.DirFS("/")))
}

// newTaskServer returns what takes tasks for a node. arguments start its command.
func newTaskServer(client *quorum.Client, coreCount int, arguments ...string) *dispatch.Server {
	return dispatch.NewServer(max(min(coreCount, int(readMemorySize()/4/taskHeapLimit)), 1), func() *exec.Cmd {
		child := newChildCommand(context.Background(), append(arguments, "--"+tasksFlag)...)
		child.Stderr = os.Stderr
		return child
	}, client.IsRevoked)
}

// runTasks answers a dispatch.Server, with the identity of a store or config.WorkerName.
func runTasks(ctx context.Context, identityName string) error {
	const niceness, gcPercent, threadCount = 15, 400, 2
	lowerPriority(niceness)
	runtime.GOMAXPROCS(threadCount)
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), taskHeapLimit))
	configuration, err := loadConfig()
	if err != nil {
		return err
	}
	client, err := dialQuorumAs(configuration, identityName)
	if err != nil {
		return err
	}
	defer client.Close()
	catalog := recording.NewCatalog(recording.Options{
		Client: client, CacheDirectory: configuration.CacheDirectory, CachesNoBlobs: true,
	})
	return dispatch.Execute(catalog.NewTaskContext(ctx), os.Stdin, os.Stdout, catalog.ImportReads)
}

// newTaskPool returns the runner of the tasks of a follower beside the named store.
func newTaskPool(storeName string, client *quorum.Client, logger *slog.Logger) (*dispatch.Pool, error) {
	configuration, err := loadConfig()
	if err != nil {
		return nil, err
	}
	identity, err := loadIdentity(configuration, storeName)
	if err != nil {
		return nil, err
	}
	return dispatch.NewPool(dispatch.Options{
		Identity: identity, IsRevoked: client.IsRevoked, LocalCoreCount: runtime.GOMAXPROCS(0), Logger: logger,
		ListMachines: func(ctx context.Context) []dispatch.Machine {
			return listTaskMachines(ctx, configuration, storeName, client)
		},
	}), nil
}

func listTaskMachines(
	ctx context.Context, configuration *config.Config, storeName string, client *quorum.Client,
) (machines []dispatch.Machine) {
	if configuration.Local != nil { // its stores share the follower's cores
		return nil
	}
	for _, group := range client.GetGroups() {
		for _, member := range group.Stores {
			if member.Name != storeName {
				machines = append(machines, dispatch.Machine{Role: pki.RoleStore, Name: member.Name, Address: member.Address})
			}
		}
	}
	if configuration.Store.TasksOnWorkers {
		workers, _ := client.ListWorkers(ctx) // without them the stores do the work
		for _, worker := range workers {
			machines = append(machines, dispatch.Machine{Role: pki.RoleWorker, Name: worker.Name, Address: worker.Address})
		}
	}
	return machines
}
