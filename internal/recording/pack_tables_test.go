package recording

import (
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

func TestRecordingsShareTheTablesOfOlderBlocks(t *testing.T) {
	t.Parallel()
	run, random := newGrowingRun(t), rand.New(rand.NewPCG(7, 8))
	saveSome := func() { run.saveEvents(func() int { return 1 + random.IntN(10) }) }
	follower := run.startFollower()
	var tables []pack.Table
	for round := range 8 {
		follower.catalog.tableBlockCount, follower.sweep.delay = 4, 0
		saveSome()
		id, savedCounts := run.sealRun(), slices.Clone(run.savedCounts)
		if round%2 == 1 { // the tables have blocks with further events, and later ones
			saveSome()
			run.extendWindows(follower)
			saveSome()
		}
		run.extendWindows(follower)
		requireNoError(t, follower.publishRecording(run.ctx, id, nil))
		requireNoError(t, follower.saveStateWhileIdle(run.ctx, run.listRun()))
		if round == 4 {
			follower = run.newFollower()
			follower.inheritState(run.ctx, run.listRun())
		}
		catalog := run.newCatalog()
		opened := run.openRecording(catalog, id.String())
		run.requireEvents(opened, savedCounts)
		readSize, _ := catalog.GetRepackProgress()
		requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)
		published := opened.pack.Load()
		requireEqual(t, "earlier tables", append([]pack.Table(nil), published.Tables[:len(tables)]...), tables)
		tables = published.Tables
		requireEqual(t, "whether few are in no table", len(slices.Concat(published.Blocks...)) < 4+len(run.scripts), true)
	}
	requireEqual(t, "whether there are several tables", len(tables) > 3, true)

	id := run.sealRun()
	requireNoError(t, follower.publishRecording(run.ctx, id, nil))
	isOther := func(window quorum.Object) bool { return window.Name != tables[0].Window }
	requireNoError(t, run.client.RemoveObjects(run.ctx, slices.DeleteFunc(ListWindows(run.listRun()), isOther)))
	run.WaitUntilReplicated()
	opened := run.openRecording(run.newCatalog(), id.String())
	run.requireEvents(opened, run.savedCounts)
	requireEqual(t, "whether the pack is local after the loss of a table", opened.pack.Load().IsLocal(), true)
}
