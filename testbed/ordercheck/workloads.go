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
	{Name: "mariadb-autocommit", script: "sql.py", start: startMariaDB, isReproducible: true},
	{Name: "mariadb-read-committed", script: "sql.py", start: startMariaDB, isReproducible: true},
	{Name: "mariadb-repeatable-read", script: "sql.py", start: startMariaDB, isReproducible: true},
	{Name: "redis-plain", script: "redis_client.py", start: startRedis(1), isReproducible: true},
	{Name: "redis-lua", script: "redis_client.py", start: startRedis(1), isReproducible: true},
	{Name: "redis-pipelines", script: "redis_client.py", start: startRedis(1), isReproducible: true},
	{Name: "redis-threads", script: "redis_client.py", start: startRedis(1), isReproducible: true, hasThreads: true},
	{Name: "redis-two-addresses", script: "redis_client.py", start: startRedis(2), isReproducible: true},
	{Name: "redis-device", script: "redis_client.py", start: startRedisWithDevice, isReproducible: true},
	{Name: "redis-replica", script: "redis_client.py", start: startRedisWithReplica},
	{Name: "redis-unrecorded", script: "redis_client.py", start: startRedis(1), hasUnrecordedWriter: true},
	{Name: "etcd-grpc", script: "etcd_client.py", start: startEtcd, isReproducible: true},
	{Name: "etcd-gateway", script: "etcd_client.py", start: startEtcd, isReproducible: true},
	{Name: "etcd-unrecorded", script: "etcd_client.py", start: startEtcd, hasUnrecordedWriter: true},
	{Name: "rest-direct", script: "rest_client.py", start: startREST(false), isReproducible: true},
	{Name: "rest-curl-http2", script: "rest_client.py", start: startREST(false), isReproducible: true},
	{Name: "rest-cache", script: "rest_client.py", start: startREST(true)},
	{Name: "rest-unrecorded", script: "rest_client.py", start: startREST(false), hasUnrecordedWriter: true},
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
