package ordercheck

import (
	"context"
	"fmt"
	"path"
	"strings"
)

// Workload is a service and the script that uses it. The script receives Name as its variant.
type Workload struct {
	Name                string
	script              string
	start               func(context.Context, *service) error
	hasThreads          bool // the first script has three threads
	hasUnrecordedWriter bool // the last script is not recorded
	// isReproducible means that the order of the recorded requests determines every reply.
	isReproducible bool
}

var workloads = []Workload{
	{Name: "postgres-autocommit", script: "sql.py", start: startPostgres, isReproducible: true},
	{Name: "postgres-read-committed", script: "sql.py", start: startPostgres, isReproducible: true},
	{Name: "postgres-repeatable-read", script: "sql.py", start: startPostgres, isReproducible: true},
	{Name: "postgres-serializable", script: "sql.py", start: startPostgres, isReproducible: true},
	{Name: "postgres-orm", script: "orm.py", start: startPostgres, isReproducible: true},
	{Name: "postgres-threads", script: "sql.py", start: startPostgres, isReproducible: true, hasThreads: true},
	{Name: "postgres-unrecorded", script: "sql.py", start: startPostgres, hasUnrecordedWriter: true},
}

// SelectWorkloads returns the workloads that match a comma-separated list of globs.
func SelectWorkloads(patterns string) ([]Workload, error) {
	var selected []Workload
	for pattern := range strings.SplitSeq(patterns, ",") {
		var names []string
		previousCount := len(selected)
		for _, workload := range workloads {
			names = append(names, workload.Name)
			if isMatch, _ := path.Match(pattern, workload.Name); isMatch {
				selected = append(selected, workload)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("pattern %q matches none of the workloads %v", pattern, names)
		}
	}
	return selected, nil
}
