package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

var jetStreamSystem = system{name: "jetstream", prepare: func(string) error { return nil }, serve: serveJetStream, openStreams: openJetStreams}

func serveJetStream(index int, directory string, addresses []string) error {
	getPort := func(address string) int { return int(netip.MustParseAddrPort(address).Port()) }
	node, err := server.NewServer(&server.Options{
		ServerName: strconv.Itoa(index), Host: "127.0.0.1", Port: getPort(addresses[index]), MaxPending: 256 << 20, NoSigs: true,
		JetStream: true, StoreDir: filepath.Join(directory, strconv.Itoa(index)), SyncAlways: true,
		Cluster: server.ClusterOpts{Name: "cluster", Host: "127.0.0.1", Port: getPort(addresses[nodeCount+index])},
		Routes:  server.RoutesFromStr("nats://" + strings.Join(addresses[nodeCount:], ",nats://")),
	})
	if err != nil {
		return err
	}
	node.Start()
	node.WaitForShutdown()
	return errors.New("server stopped")
}

func connectJetStream(ctx context.Context, address string) (jetstream.JetStream, error) {
	connection, err := nats.Connect(address, nats.NoReconnect())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, connection.Close)
	return jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(*windowSize+1))
}

// openJetStreams connects each writer to its stream's leader.
func openJetStreams(ctx context.Context, _ string, addresses []string) (streams []stream, err error) {
	for index := range *streamCount {
		name := fmt.Sprint("stream", index)
		var created jetstream.Stream
		var client jetstream.JetStream
		err := retryUntilReady(ctx, func() (err error) {
			requestContext, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if client, err = connectJetStream(ctx, addresses[0]); err != nil {
				return err
			}
			if created, err = client.CreateStream(requestContext, jetstream.StreamConfig{Name: name, Replicas: nodeCount, Storage: jetstream.FileStorage}); err != nil {
				return err
			}
			leaderIndex, err := strconv.Atoi(created.CachedInfo().Cluster.Leader)
			if err == nil {
				client, err = connectJetStream(ctx, addresses[leaderIndex])
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		streams = append(streams, stream{
			appendSegment: func(data []byte) (func() error, error) {
				future, err := client.PublishAsync(name, data)
				return func() error {
					select {
					case <-future.Ok():
						return nil
					case err := <-future.Err():
						return err
					case <-ctx.Done():
						return ctx.Err()
					}
				}, err
			},
			countStored: func() (uint64, error) {
				info, err := created.Info(ctx)
				if err != nil {
					return 0, err
				}
				return info.State.Msgs, nil
			},
		})
	}
	return streams, nil
}
