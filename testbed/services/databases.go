package services

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

const nobodyID = 65534

func startRedis(ctx context.Context, set *Set) error {
	directory, err := set.createDirectory(Redis)
	if err != nil {
		return err
	}
	port, err := set.startDaemon(ctx, daemon{directory: directory, getCommands: func(port string) (server, probe []string) {
		return []string{"redis-server", "--bind", "127.0.0.1", "--port", port, "--save", ""},
			[]string{"redis-cli", "-h", "127.0.0.1", "-p", port, "ping"}
	}})
	set.setVariable("REDIS", "127.0.0.1:"+port)
	return err
}

func startEtcd(ctx context.Context, set *Set) error {
	directory, err := set.createDirectory(Etcd)
	if err != nil {
		return err
	}
	port, err := set.startDaemon(ctx, daemon{directory: directory, getCommands: func(port string) (server, probe []string) {
		const peerURL = "http://127.0.0.1:0" // A single member never dials a peer.
		url := "http://127.0.0.1:" + port
		return []string{
				"etcd", "--data-dir", "data-" + port, "--heartbeat-interval", "10", "--election-timeout", "100", "--unsafe-no-fsync",
				"--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peerURL,
				"--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default=" + peerURL,
			},
			[]string{"curl", "--silent", "--fail", "--max-time", "5", url + "/health"}
	}})
	set.setVariable("ETCD_URL", "http://127.0.0.1:"+port)
	return err
}

func startPostgreSQL(ctx context.Context, set *Set) error {
	binaryDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(binaryDirectories) == 0 {
		return errors.New("no directory matches /usr/lib/postgresql/*/bin; install the package postgresql")
	}
	binaries := binaryDirectories[0]
	directory, err := set.createDirectory(PostgreSQL)
	if err != nil {
		return err
	}
	postgres := daemon{directory: directory, getCommands: func(port string) (server, probe []string) {
		return []string{binaries + "/postgres", "-D", "data", "-F", "-h", "127.0.0.1", "-p", port, "-k", "", "-N", "200"},
			[]string{binaries + "/pg_isready", "-h", "127.0.0.1", "-p", port, "-U", "fleet", "-d", "postgres"}
	}}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		postgres.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := os.Chown(directory, nobodyID, nobodyID); err != nil {
			return err
		}
	}
	password := rand.Text()
	if err := os.WriteFile(filepath.Join(directory, "password"), []byte(password), 0o644); err != nil {
		return err
	}
	err = postgres.runCommand(ctx, binaries+"/initdb", "-D", "data", "-U", "fleet", "-E", "UTF8", "--no-sync", "--auth", "scram-sha-256", "--pwfile", "password")
	if err != nil {
		return err
	}
	port, err := set.startDaemon(ctx, postgres)
	set.setVariable("POSTGRES_URL", "postgresql://fleet:"+password+"@127.0.0.1:"+port+"/postgres")
	return err
}
