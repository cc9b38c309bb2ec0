package quorum_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

func newClientOfGroups(cluster *storetest.Cluster, groups ...quorum.Group) *quorum.Client {
	return cluster.NewConfiguredClient(quorum.Config{Groups: groups, Identity: cluster.IssueIdentity("reader", pki.RoleReader), Timeout: storetest.Timeout})
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func TestStaleClientFailsIfALearnedGroupIsDown(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, nil)
	for index := range quorum.GroupSize {
		cluster.StopStore(index)
	}
	_, err := newClientOfGroups(cluster, cluster.Groups[1]).GetRun(t.Context(), "run")
	requireErrorText(t, err, `group "group1" may hold data and does not answer`)
}

func TestStoreOfAnotherGroupDoesNotCount(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, nil)
	cluster.StopStore(1)
	mixed := quorum.Group{Name: "group1", Stores: slices.Concat(cluster.Groups[0].Stores[:2], cluster.Groups[1].Stores[:1])}
	if run := getRun(t, newClientOfGroups(cluster, mixed), "run"); run.IsVerified {
		t.Fatal("one store of each group verified a listing")
	}
}

func TestStoreWithADamagedListDoesNotAnswer(t *testing.T) {
	t.Parallel()
	isFileStale := false
	cluster := storetest.StartGroups(t, 2, func(_ int, options *store.Options) {
		if isFileStale {
			options.Groups = options.Groups[:1]
		}
	})
	cluster.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		cluster.StopStore(index)
	}
	paths, err := filepath.Glob(filepath.Join(cluster.GetDirectory(0), "objects-*", "*"))
	requireSuccess(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("group2"), []byte("groupX")), 0o600))
	}
	isFileStale = true
	cluster.StartStore(0)
	_, err = newClientOfGroups(cluster, cluster.Groups[0]).GetRun(t.Context(), "run")
	requireErrorText(t, err, "read the group list")

	cluster.StartStore(1)
	cluster.StartStore(2)
	cluster.WaitUntil("the list is repaired", func() bool {
		status := cluster.GetStatus(0)
		return status.GroupError == "" && len(status.SavedGroups.Groups) == 2
	})
}

func TestFilesThatNameAGroupDifferentlyAgreeOnTheGroupOfARun(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, nil)
	cluster.WaitUntil("the list is saved", func() bool { return len(cluster.GetStatus(0).SavedGroups.Groups) == 2 })
	cluster.WaitUntilReplicated()
	renamed := quorum.Group{Name: "renamed", Stores: cluster.Groups[1].Stores}
	first, second := newClientOfGroups(cluster, cluster.Groups...), newClientOfGroups(cluster, cluster.Groups[0], renamed)
	for _, run := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		getRun(t, first, run)
		getRun(t, second, run)
		expected := first.SelectStoresOfRun(first.GetStoreNames(), run)
		if actual := second.SelectStoresOfRun(second.GetStoreNames(), run); !slices.Equal(actual, expected) {
			t.Fatalf("run %q belongs to %q, expected %q", run, actual, expected)
		}
	}
}
