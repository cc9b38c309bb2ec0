package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const stopTimeout = time.Minute

// Client runs one reprise binary against one REPRISE_HOME. Both paths are absolute.
type Client struct {
	Binary     string
	Home       string
	Credential *syscall.Credential // nil runs reprise as the caller
}

// StartCluster starts a local cluster in a new temporary home. The caller ends it
// with DeleteCluster or StopCluster.
func StartCluster(ctx context.Context, binary string) (Client, error) {
	binary, err := filepath.Abs(binary)
	if err != nil {
		return Client{}, err
	}
	home, err := os.MkdirTemp("", "reprise-home-")
	if err != nil {
		return Client{}, err
	}
	client := Client{Binary: binary, Home: home}
	if err := client.CreateCluster(ctx); err != nil {
		return Client{}, errors.Join(err, client.DeleteCluster(ctx))
	}
	return client, nil
}

// CreateCluster starts a local cluster in c.Home, which has no configuration yet.
// It raises admission_timeout, because an overloaded machine can exceed the
// default, and a refused script would make a result depend on the machine's load.
func (c Client) CreateCluster(ctx context.Context) error {
	start := c.NewCommand("cluster", "up")
	if _, err := start.RunSuccessfully(ctx); err != nil {
		return err
	}
	configuration, err := os.OpenFile(filepath.Join(c.Home, "reprise.toml"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = configuration.WriteString("\n[agent]\nadmission_timeout = \"1m\"\n")
	if err := errors.Join(err, configuration.Close(), c.StopCluster(ctx)); err != nil {
		return err
	}
	_, err = start.RunSuccessfully(ctx)
	return err
}

// StopCluster stops the local cluster, even if ctx has ended, and keeps its data.
func (c Client) StopCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	_, err := c.NewCommand("cluster", "down").RunSuccessfully(ctx)
	return err
}

// DeleteCluster stops the local cluster and deletes the home directory.
func (c Client) DeleteCluster(ctx context.Context) error {
	return errors.Join(c.StopCluster(ctx), os.RemoveAll(c.Home))
}

// NewCommand returns `reprise ARGUMENTS...`.
func (c Client) NewCommand(arguments ...string) Command {
	return Command{
		Arguments:   append([]string{c.Binary}, arguments...),
		Environment: []string{"REPRISE_HOME=" + c.Home},
		Credential:  c.Credential,
	}
}

// NewRecordCommand returns script wrapped in `reprise record --required`.
func (c Client) NewRecordCommand(run, name string, script Command) Command {
	command := c.NewCommand(slices.Concat([]string{"record", "--required", "--run", run, "--name", name, "--"}, script.Arguments)...)
	command.Directory = script.Directory
	command.Environment = append(command.Environment, script.Environment...)
	return command
}

// GetExampleEnvironment returns the variables that make an example's run.sh record its scripts as run.
func (c Client) GetExampleEnvironment(run string) []string {
	return []string{"REPRISE=" + c.Binary, "REPRISE_HOME=" + c.Home, "REPRISE_RUN=" + run}
}

// Query runs `reprise ARGUMENTS... --json` and decodes every line of its output.
func Query[Row any](ctx context.Context, client Client, arguments ...string) ([]Row, error) {
	command := client.NewCommand(slices.Concat(arguments, []string{"--json"})...)
	result, err := command.RunSuccessfully(ctx)
	if err != nil {
		return nil, err
	}
	rows, err := DecodeLines[Row](result.Stdout)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	return rows, nil
}

// DecodeLines decodes JSON Lines.
func DecodeLines[Row any](text string) ([]Row, error) {
	var rows []Row
	for line := range strings.Lines(text) {
		var row Row
		if err := json.Unmarshal([]byte(line), &row); err != nil {
			return nil, fmt.Errorf("line %d (%.200q): %w", len(rows)+1, line, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// Seal seals run.
func (c Client) Seal(ctx context.Context, run string) (Recording, error) {
	rows, err := Query[Recording](ctx, c, "seal", run)
	if err != nil {
		return Recording{}, err
	}
	if len(rows) != 1 {
		return Recording{}, fmt.Errorf("seal %s printed %d lines, expected 1", run, len(rows))
	}
	return rows[0], nil
}
