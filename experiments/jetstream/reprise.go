package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
)

var repriseSystem = system{name: "reprise", prepare: issueIdentities, serve: serveStore, openStreams: openRepriseStreams}

func listEndpoints(addresses []string) (endpoints []quorum.Endpoint) {
	for index := range nodeCount {
		endpoints = append(endpoints, quorum.Endpoint{Name: fmt.Sprint("store", index), Address: addresses[index]})
	}
	return endpoints
}

func issueIdentities(directory string) error {
	authority, err := pki.CreateAuthority(directory)
	for name, role := range map[string]pki.Role{"store0": pki.RoleStore, "store1": pki.RoleStore, "store2": pki.RoleStore, "admin": pki.RoleAdmin} {
		if err == nil {
			_, err = authority.Issue(name, role, filepath.Join(directory, name+".pem"))
		}
	}
	return err
}

func serveStore(index int, directory string, addresses []string) error {
	endpoints := listEndpoints(addresses)
	name := endpoints[index].Name
	identity, err := pki.LoadIdentity(filepath.Join(directory, name+".pem"))
	if err != nil {
		return err
	}
	opened, openErr := store.Open(store.Options{
		Name: name, Directory: filepath.Join(directory, name), Identity: identity, Peers: slices.Delete(endpoints, index, index+1),
	})
	listener, listenErr := net.Listen("tcp", addresses[index])
	if err := errors.Join(openErr, listenErr); err != nil {
		return err
	}
	opened.Serve(context.Background(), listener)
	return nil
}

// openRepriseStreams gives each stream its own client, as each agent has.
func openRepriseStreams(ctx context.Context, directory string, addresses []string) (streams []stream, err error) {
	identity, err := pki.LoadIdentity(filepath.Join(directory, "admin.pem"))
	if err != nil {
		return nil, err
	}
	for index := range *streamCount {
		run := fmt.Sprint("run", index)
		client, err := quorum.NewClient(quorum.Config{Groups: []quorum.Group{{Stores: listEndpoints(addresses)}}, Identity: identity})
		if err != nil {
			return nil, err
		}
		writer, err := client.OpenStream(run, "stream", quorum.Position{})
		if err := errors.Join(err, client.PutRecord(ctx, run, "ready", nil)); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() {
			writer.Close()
			client.Close()
		})
		streams = append(streams, stream{
			appendSegment: func(data []byte) (func() error, error) {
				end, err := writer.Append(quorum.Segment{Data: data})
				return func() error { return writer.WaitUntilSaved(ctx, end.Length) }, err
			},
			countStored: func() (uint64, error) {
				listed, err := client.GetRun(ctx, run)
				if err != nil || len(listed.Streams) == 0 {
					return 0, err
				}
				return listed.Streams[0].Length, nil
			},
		})
	}
	return streams, nil
}
