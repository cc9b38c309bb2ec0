package quorum_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func TestSpreadObjectsGoToTheGroupsOfTheStreams(t *testing.T) {
	t.Parallel()
	const objectCount = 40
	cluster := storetest.StartGroups(t, 3, nil)
	client := cluster.NewClient(pki.RoleAdmin)
	listGroups := func(objects []quorum.Object) map[string]bool {
		groups := map[string]bool{}
		for _, listed := range objects {
			groups[listed.GetGroupName()] = true
		}
		return groups
	}
	run := &quorum.Run{}
	for index := 0; len(listGroups(run.Streams)) < 2; index++ {
		saveSegments(t, client, "run", fmt.Sprint("stream", index), quorum.Position{}, generateSegments(1, 10))
		var err error
		run, err = client.GetRun(t.Context(), "run")
		requireSuccess(t, err)
	}
	var ranges []quorum.Range
	for range objectCount {
		name := client.NewSpreadName(run, "window1/")
		requireSuccess(t, client.PutDerived(t.Context(), "run", name, quorum.NewBytesContent([]byte(name))))
		ranges = append(ranges, quorum.Range{Name: name, Size: uint64(len(name))})
	}
	run, err := client.GetRun(t.Context(), "run")
	requireSuccess(t, err)
	if actual, expected := listGroups(run.Derived), listGroups(run.Streams); !maps.Equal(actual, expected) {
		t.Errorf("the derived objects are in the groups %v, expected %v", actual, expected)
	}
	for _, stream := range run.Streams {
		name := client.NameBesideStream(run, stream.Name, "memory1/"+stream.Name)
		requireSuccess(t, client.PutDerived(t.Context(), "run", name, quorum.NewBytesContent(nil)))
		later, err := client.GetRun(t.Context(), "run")
		requireSuccess(t, err)
		index := slices.IndexFunc(later.Derived, func(derived quorum.Object) bool { return derived.Name == name })
		if actual := later.Derived[index].GetGroupName(); actual != stream.GetGroupName() {
			t.Errorf("object %s is in group %s, expected %s", name, actual, stream.GetGroupName())
		}
	}
	contents, err := client.ReadRanges(t.Context(), "run", ranges)
	requireSuccess(t, err)
	for index, content := range contents {
		if string(content) != ranges[index].Name {
			t.Errorf("object %s has the content %q, expected its name", ranges[index].Name, content)
		}
	}
}
