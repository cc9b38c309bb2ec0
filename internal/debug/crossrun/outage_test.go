package crossrun

import (
	"context"
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

// A group can fail between the first query of a search and a later one.
func TestEveryQueryReportsAGroupThatDoesNotAnswer(t *testing.T) {
	cluster := storetest.Start(t)
	catalog := recording.NewCatalog(recording.Options{Client: cluster.NewClient(pki.RoleReader),
		CacheDirectory:  t.TempDir(),
		ImportDirectory: t.TempDir()})
	for index := range quorum.GroupSize {
		cluster.StopStore(index)
	}
	for name, runQuery := range map[string]func(*Finder, activity.Source){
		"fetch": func(finder *Finder, source activity.Source) {
			requireValue(finder.fetchStarts(t.Context(), source, []activity.StartID{"absent"}))(t)
		},
		"scan": func(finder *Finder, source activity.Source) {
			requireValue(finder.scanRows(t.Context(), source, activity.Scan{}, nil, 1))(t)
		},
		"range writes": func(finder *Finder, source activity.Source) {
			requireValue(finder.listIndirectWrites(t.Context(), source, nil, activity.Interval{}))(t)
		},
	} {
		finder := &Finder{Catalog: catalog}
		runQuery(finder, requireValue(finder.newSource(t.Context(), time.Now()))(t))
		if actual := finder.GetOmissions(); !slices.Contains(actual, activity.OmissionNoAnswer) {
			t.Errorf("%s: the omissions are %q, expected %q", name, actual, activity.OmissionNoAnswer)
		}
	}
}

// The store that answers the fetch need not be the one that has listed the start.
func TestListedStartWithoutASummaryIsAnOmission(t *testing.T) {
	var finder Finder
	requireValue(finder.fetchStarts(t.Context(), activity.NewMemoryIndex(), []activity.StartID{"absent"}))(t)
	if actual := finder.GetOmissions(); !slices.Contains(actual, activity.OmissionUnreadable) {
		t.Errorf("the omissions are %q, expected %q", actual, activity.OmissionUnreadable)
	}
}

// laggingSource is a store that has not indexed the last minute.
type laggingSource struct{}

func (laggingSource) RunQuery(_ context.Context, query *activity.Query) (*activity.Result, error) {
	var result activity.Result
	if query.MinAge < time.Minute {
		result.Omissions.Add(activity.OmissionUnindexed)
	}
	return &result, nil
}

func TestScanReportsAStoreThatLacksWhatPrecedesTheSearch(t *testing.T) {
	for age, expected := range map[time.Duration]bool{0: true, time.Hour: false} {
		finder := &Finder{searchTime: time.Now().Add(-age)}
		requireValue(finder.scanRows(t.Context(), currentSource{laggingSource{}, finder}, activity.Scan{}, nil, 1))(t)
		if actual := slices.Contains(finder.GetOmissions(), activity.OmissionUnindexed); actual != expected {
			t.Errorf("the omission of a search of age %v is %t, expected %t", age, actual, expected)
		}
	}
}
