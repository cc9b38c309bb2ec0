package recording

import (
	"context"

	"reprise/internal/recording/archive"
	"reprise/internal/recording/pack"
)

// pageAheadCount pages of a pack's table are prefetched after three consecutive ones.
const pageAheadCount = 64

// announcePack saves the index of a pack whose blocks are in the stores, and last the record that names it. It modifies index.
func (r *Recording) announcePack(ctx context.Context, index *pack.Index) error {
	pages := index.SplitPages(r.catalog.pageBlockCount)
	hashes, err := r.saveChunks(ctx, len(pages), func(pageIndex int) ([]byte, error) { return encodeGob(pages[pageIndex]) })
	if err != nil {
		return err
	}
	for pageIndex, hash := range hashes {
		index.Pages[pageIndex].Hash = hash
	}
	return r.announceValue(ctx, getPackRecordPrefix(r.ID), index)
}

// fetchPublishedPack fetches only the index, without its pages.
func (r *Recording) fetchPublishedPack(ctx context.Context) (*pack.Pack, error) {
	var index pack.Index
	if err := r.fetchAnnouncedValue(ctx, getPackRecordPrefix(r.ID), &index); err != nil {
		return nil, err
	}
	return pack.OpenPublished(&index, len(r.processes), archive.MaxBlobSize)
}

// listBlocks returns the blocks of a process in source.
func (r *Recording) listBlocks(ctx context.Context, source *pack.Pack, processIndex int) ([]pack.StoredBlock, error) {
	if len(source.Tables) == 0 {
		return r.listLatestBlocks(ctx, source, processIndex)
	} else if blocks, isKnown := source.GetJoinedBlocks(processIndex); isKnown {
		return blocks, nil
	}
	r.prefetchPages(source, []int{processIndex})
	latest, err := r.listLatestBlocks(ctx, source, processIndex)
	if err != nil {
		return nil, err
	}
	process := pack.Process{Key: r.processes[processIndex].Key, Spans: r.manifest.Processes[processIndex].Spans}
	return source.JoinTables(processIndex, process, latest, func(page pack.PageLocation) ([]byte, error) {
		return r.downloads.fetchContent(ctx, locateTablePage(page))
	})
}

func locateTablePage(page pack.PageLocation) storedContent {
	return storedContent{hash: page.Hash, window: windowRange{page.Window, page.Offset, page.Size}}
}

// listLatestBlocks returns the blocks of a process that no table has.
func (r *Recording) listLatestBlocks(
	ctx context.Context, source *pack.Pack, processIndex int,
) ([]pack.StoredBlock, error) {
	return source.ListBlocks(ctx, processIndex, func(index int) ([]byte, error) {
		if index > 1 && source.IsPageLoaded(index-1) && source.IsPageLoaded(index-2) {
			var processes []int
			for _, page := range source.Pages[index-1 : min(index+pageAheadCount, len(source.Pages)-1)] {
				processes = append(processes, page.EndProcess)
			}
			r.prefetchPages(source, processes)
		}
		return r.downloads.fetchContent(ctx, newStoredBlob(source.Pages[index].Hash))
	})
}

// prefetchPages starts to fetch what listBlocks needs for processes.
func (r *Recording) prefetchPages(source *pack.Pack, processes []int) {
	var contents, ranges []storedContent
	previous := -1
	for _, process := range processes {
		if index := source.FindPage(process); index != previous && index < len(source.Pages) && !source.IsPageLoaded(index) {
			contents, previous = append(contents, newStoredBlob(source.Pages[index].Hash)), index
		}
		if process < len(r.processes) {
			for _, page := range source.RequestTablePages(r.processes[process].Key) {
				ranges = append(ranges, locateTablePage(page))
			}
		}
	}
	r.downloads.prefetchContents(prioritySoon, append(contents, ranges...))
}
