package store_test

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/require"
)

var requireSuccess = require.NoError

func connect(t *testing.T, endpoint quorum.Endpoint, identity *pki.Identity) storerpc.Connection {
	connection := storerpc.NewDialer(identity, nil)(endpoint)
	t.Cleanup(connection.Close)
	return connection
}

func newAppendRequest(key object.Key, data []byte) *storerpc.Request {
	encoded, _ := object.EncodeEntry(object.Position{}, object.Entry{Data: data, IsFinal: key.Kind != object.KindStream})
	return &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Payload: [][]byte{encoded}}
}

func TestRolesAllowOnlyTheirOperations(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	record := object.Key{Run: "run", Kind: object.KindRecord, Name: "name"}
	appendKind := func(run string, kind object.Kind) *storerpc.Request {
		return newAppendRequest(object.Key{Run: run, Kind: kind, Name: storerpc.GetOwnerPrefix("caller") + "name"}, nil)
	}
	appendAsOther := func(kind object.Kind) *storerpc.Request {
		return newAppendRequest(object.Key{Run: "run", Kind: kind, Name: storerpc.GetOwnerPrefix("caller2") + "name"}, nil)
	}
	appendNamed := func(kind object.Kind, name string) *storerpc.Request {
		return newAppendRequest(object.Key{Run: "run", Kind: kind, Name: name}, nil)
	}
	readers := []pki.Role{pki.RoleReader, pki.RoleWorker, pki.RoleStore, pki.RoleAdmin}
	for _, role := range append(readers, pki.RoleAgent) {
		connection := connect(t, cluster.Groups[0].Stores[0], cluster.IssueIdentity("caller", role))
		for _, test := range []struct {
			request *storerpc.Request
			allowed []pki.Role
		}{
			{appendKind("run", object.KindStream), []pki.Role{pki.RoleAgent, pki.RoleStore, pki.RoleAdmin}},
			{appendKind("run", object.KindLink), append([]pki.Role{pki.RoleAgent}, readers...)},
			{appendAsOther(object.KindStream), []pki.Role{pki.RoleStore, pki.RoleAdmin}},
			{appendAsOther(object.KindLink), readers},
			{appendNamed(object.KindRecord, "seal1/name"), readers},
			{appendNamed(object.KindDerived, "memory1/name"), readers},
			{appendNamed(object.KindRecord, "hold1/name"), []pki.Role{pki.RoleReader, pki.RoleStore, pki.RoleAdmin}},
			{appendNamed(object.KindDerived, "window1/name"), []pki.Role{pki.RoleStore, pki.RoleAdmin}},
			{appendKind("run", object.KindRecord), []pki.Role{pki.RoleReader, pki.RoleStore, pki.RoleAdmin}},
			{appendKind("run", object.KindPin), []pki.Role{pki.RoleReader, pki.RoleStore, pki.RoleAdmin}},
			{appendKind("run", object.KindExpiry), []pki.Role{pki.RoleStore, pki.RoleAdmin}},
			{appendKind("", object.KindTombstone), []pki.Role{pki.RoleStore, pki.RoleAdmin}},
			{appendKind("", object.KindRevocation), []pki.Role{pki.RoleAdmin}},
			{&storerpc.Request{Method: storerpc.MethodRead, Key: record}, readers},
			{&storerpc.Request{Method: storerpc.MethodReadMetadata, Key: record}, readers},
			{&storerpc.Request{Method: storerpc.MethodList}, readers},
			{&storerpc.Request{Method: storerpc.MethodFindRemoved}, readers},
			{&storerpc.Request{Method: storerpc.MethodFindAbsentBlobs}, readers},
			{&storerpc.Request{Method: storerpc.MethodListWorkers}, readers},
			{&storerpc.Request{Method: storerpc.MethodAnnounceWorker}, []pki.Role{pki.RoleWorker}},
			{&storerpc.Request{Method: storerpc.MethodListQuarantined}, readers},
			{&storerpc.Request{Method: storerpc.MethodRestoreQuarantined}, []pki.Role{pki.RoleAdmin}},
			{&storerpc.Request{Method: storerpc.MethodDiscardQuarantined}, []pki.Role{pki.RoleAdmin}},
			{&storerpc.Request{Method: storerpc.MethodListChanges}, []pki.Role{pki.RoleStore, pki.RoleAdmin}},
		} {
			response, err := storerpc.Call(t.Context(), connection, test.request)
			if response == nil || errors.Is(err, storerpc.CodeDenied) == slices.Contains(test.allowed, role) {
				t.Errorf("role %s, method %d, %s: error is %v; allowed roles are %v", role, test.request.Method, test.request.Key, err, test.allowed)
			}
		}
	}
}

func TestEachAppendOfABatchIsAuthorized(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	connection := connect(t, cluster.Groups[0].Stores[0], cluster.IssueIdentity("caller", pki.RoleAgent))
	ownName, request := storerpc.GetOwnerPrefix("caller")+"name", &storerpc.Request{Method: storerpc.MethodAppendBatch}
	keys := []object.Key{
		{Run: "run", Kind: object.KindStream, Name: storerpc.GetOwnerPrefix("other") + "name"},
		{Run: "run", Kind: object.KindStream, Name: ownName},
		{Run: "run", Kind: object.KindPin, Name: ownName},
	}
	for _, key := range keys {
		entries := newAppendRequest(key, nil).Payload[0]
		request.Payload = append(request.Payload, storerpc.EncodeAppendHeader(nil, key, object.Position{}, len(entries)), entries)
	}
	response, err := storerpc.Call(t.Context(), connection, request)
	requireSuccess(t, err)
	outcomes, err := storerpc.DecodeOutcomes(response.Payload, len(keys))
	requireSuccess(t, err)
	for index, expected := range []storerpc.Code{storerpc.CodeDenied, storerpc.CodeOK, storerpc.CodeDenied} {
		if outcomes[index].Code != expected {
			t.Errorf("append to %s gave %v, expected %v", keys[index], outcomes[index].Code, expected)
		}
	}
}

func TestRevocationAppliesToOpenConnections(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	for name, revoke := range map[string]func(*pki.Identity) error{
		"replicated": func(identity *pki.Identity) error {
			cluster.StopStore(0) // it must learn of the revocation from its peers
			defer cluster.StartStore(0)
			return cluster.NewClient(pki.RoleAdmin).Revoke(t.Context(), identity.Serial)
		},
		"file": func(identity *pki.Identity) error {
			_, err := cluster.Authority.Revoke(identity.Name)
			return err
		},
	} {
		identity := cluster.IssueIdentity(name, pki.RoleReader)
		var connections []storerpc.Connection
		for _, endpoint := range cluster.Groups[0].Stores {
			connections = append(connections, connect(t, endpoint, identity))
			_, err := storerpc.Call(t.Context(), connections[len(connections)-1], &storerpc.Request{Method: storerpc.MethodList})
			requireSuccess(t, err)
		}
		requireSuccess(t, revoke(identity))
		for _, connection := range connections {
			cluster.WaitUntil("the certificate is refused", func() bool {
				_, err := storerpc.Call(t.Context(), connection, &storerpc.Request{Method: storerpc.MethodList})
				return errors.Is(err, storerpc.CodeDenied)
			})
		}
	}
}

func TestHandshakeRequiresTheRightCertificatesAndVersion(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	endpoint, admin := cluster.Groups[0].Stores[0], cluster.IssueIdentity("admin", pki.RoleAdmin)
	otherAuthority, err := pki.CreateAuthority(t.TempDir())
	requireSuccess(t, err)
	foreign, err := otherAuthority.Issue("admin", pki.RoleAdmin, filepath.Join(t.TempDir(), "admin.pem"))
	requireSuccess(t, err)
	foreignCertificate, err := foreign.NewServerConfig().GetCertificate(nil)
	requireSuccess(t, err)
	presentCertificate := func(certificate *tls.Certificate) *tls.Config {
		config := admin.NewClientConfig(pki.RoleStore, endpoint.Name)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
		return config
	}
	for name, test := range map[string]struct {
		config   *tls.Config
		protocol string
	}{
		"valid":               {admin.NewClientConfig(pki.RoleStore, endpoint.Name), storerpc.Protocol},
		"no certificate":      {presentCertificate(&tls.Certificate{}), storerpc.Protocol},
		"other authority":     {presentCertificate(foreignCertificate), storerpc.Protocol},
		"other store's name":  {admin.NewClientConfig(pki.RoleStore, "store2"), storerpc.Protocol},
		"other server's role": {admin.NewClientConfig(pki.RoleWorker, ""), storerpc.Protocol},
		"other version":       {admin.NewClientConfig(pki.RoleStore, endpoint.Name), "reprise-store/0"},
	} {
		client := transport.NewClient(endpoint.Address, test.protocol, test.config)
		_, err := client.Call(t.Context(), (&storerpc.Request{Method: storerpc.MethodList}).Encode()...)
		if client.Close(); (err == nil) != (name == "valid") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func TestInvalidAppendsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	connection := connect(t, cluster.Groups[0].Stores[0], cluster.IssueIdentity("admin", pki.RoleAdmin))
	stream := object.Key{Run: "run", Kind: object.KindStream, Name: "name"}
	damaged, unchained := newAppendRequest(stream, []byte("data")), newAppendRequest(stream, []byte("data"))
	damaged.Payload[0][object.EntryHeaderSize] ^= 1
	unchained.Payload = append(unchained.Payload, unchained.Payload[0])
	for name, request := range map[string]*storerpc.Request{
		"wrong checksum":   damaged,
		"broken chain":     unchained,
		"no run":           newAppendRequest(object.Key{Kind: object.KindRecord, Name: "name"}, nil),
		"wrong blob hash":  newAppendRequest(object.GetBlobKey(object.Hash{1}), []byte("data")),
		"partial hash":     newAppendRequest(object.Key{Run: "run", Kind: object.KindLink, Name: "name"}, []byte("data")),
		"bad tombstone":    newAppendRequest(object.GetTombstoneKey([]byte("data")), []byte("data")),
		"tombstone's name": newAppendRequest(object.GetTombstoneKey([]byte("data")), nil),
	} {
		if _, err := storerpc.Call(t.Context(), connection, request); !errors.Is(err, storerpc.CodeInvalid) {
			t.Errorf("%s: error is %v, expected %v", name, err, storerpc.CodeInvalid)
		}
	}
	if count := cluster.GetStatus(0).ObjectCount; count != 0 {
		t.Errorf("store has %d objects, expected none", count)
	}
}
