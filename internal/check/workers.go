package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/check/attempt"
	"reprise/internal/check/isolation"
	"reprise/internal/check/servers"
)

const commandTimeout = 5 * time.Minute

// worker executes one attempt at a time. It has its own server for each route without --live.
type worker struct {
	session *session
	servers map[int]*servers.Server // by route
	finder  serviceFinder
}

func (w *worker) stopServers() (err error) {
	for _, server := range w.servers {
		err = errors.Join(err, server.Stop())
	}
	return err
}

// resetServers starts or empties those of the worker, and enters them in spec. It returns the variables with their
// addresses.
func (w *worker) resetServers(ctx context.Context, spec *attempt.Spec) (variables []string, err error) {
	spec.Routes, spec.ServiceProcesses = slices.Clone(spec.Routes), w.finder.findProcesses(spec.Routes)
	counts := map[string]int{} // by variable
	for index := range spec.Routes {
		route := &spec.Routes[index]
		if !route.IsPrivate() {
			continue
		}
		server := w.servers[index]
		if server == nil {
			if server, err = servers.Start(ctx, route.Protocol, w.session.scenario.Logins[index]); err != nil {
				return nil, err
			}
			w.servers[index] = server
		}
		if err := server.Reset(); err != nil {
			return nil, err
		}
		route.SocketPath, spec.ServiceProcesses[index] = server.SocketPath, []string{strconv.Itoa(server.GetProcessID())}
		name := server.Variable
		if counts[name]++; counts[name] > 1 {
			name = fmt.Sprint(name, "_", counts[name])
		}
		variables = append(variables, name+"="+server.ClientAddress)
	}
	return variables, nil
}

// executeSpec resets the scratch services, runs the scripts and then the assertion.
func (w *worker) executeSpec(ctx context.Context, supervisor *attempt.Supervisor, spec attempt.Spec) (*outcome, error) {
	s := w.session
	variables, err := w.resetServers(ctx, &spec)
	if err != nil {
		return nil, err
	}
	err = errors.Join(runCommand(ctx, spec.StageDirectory, "--setup", s.Setup, variables),
		s.scenario.ResetServices(&spec.Scenario))
	if err != nil {
		return nil, err
	}
	if s.Setup != "" { // it may have restarted a service
		for peer, processes := range w.finder.findProcesses(spec.Routes) {
			spec.ServiceProcesses[peer] = processes
		}
	}
	result, err := supervisor.Execute(&spec)
	if err != nil {
		return nil, errors.Join(ctx.Err(), err)
	}
	executed := &outcome{Result: result, plan: spec.Plan}
	if !result.IsInapplicable && !result.IsMistimed && result.Limit == "" {
		executed.assertionError = runCommand(ctx, spec.StageDirectory, "--assert", s.Assert, append(variables,
			"REPRISE_ROOT="+supervisor.ResolvePath(isolation.GetRootDirectory(spec.StageDirectory, spec.Hosts[0].Name)),
			"REPRISE_HOSTS="+supervisor.ResolvePath(isolation.GetHostsDirectory(spec.StageDirectory))))
	}
	return executed, nil
}

// runCommand collects the output in a file of directory, since a server that the command starts may keep a pipe open.
func runCommand(ctx context.Context, directory, flagName, text string, variables []string) error {
	if text == "" {
		return nil
	}
	output, err := os.CreateTemp(directory, "output")
	if err != nil {
		return err
	}
	defer os.Remove(output.Name())
	defer output.Close()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", text)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), variables...), output, output
	if err := command.Run(); err != nil {
		content, _ := os.ReadFile(output.Name()) // the status is reported in any case
		message := fmt.Sprintf("%s failed with %v: %s", flagName, err, attempt.FindLastLine(content))
		return errors.New(strings.TrimSuffix(message, ": "))
	}
	return nil
}
