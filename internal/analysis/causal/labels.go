package causal

import (
	"sync"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
)

// numberedLabel has the labelNumber of an EdgeVisitor.
type numberedLabel struct {
	indexfile.Label
	number uint32
}

// labelNumbers numbers the labels of all periods that have been read.
type labelNumbers struct {
	mutex   sync.Mutex
	byLabel map[indexfile.Label]*numberedLabel
}

// loadLabels returns the labels that the edges of a period index. There is at least one.
func (i *Index) loadLabels(period int) ([]*numberedLabel, error) {
	stored, err := readValue[[]indexfile.Label](i, func(root *indexfile.Metadata) indexfile.BlockLocation {
		return root.Periods[period].Labels
	})
	if len(stored) == 0 {
		stored = []indexfile.Label{{}}
	}
	table, labels := &i.labelNumbers, make([]*numberedLabel, len(stored))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for index, label := range stored {
		if table.byLabel[label] == nil {
			table.byLabel[label] = &numberedLabel{label, uint32(len(table.byLabel))}
		}
		labels[index] = table.byLabel[label]
	}
	return labels, err
}

// ListLocalKeys returns the keys of the edges between requests to the files and the kernel of a host.
func (i *Index) ListLocalKeys() ([]string, error) {
	return readValue[[]string](i, func(root *indexfile.Metadata) indexfile.BlockLocation { return root.LocalKeys })
}

// amendEdge lowers the grade of an edge for what later periods have found.
func (i *Index) amendEdge(edge *Edge, period int, label indexfile.Label) {
	i.metadata.WithdrawnProofs.RegradeEdge(&edge.Confidence, &edge.Evidence, label)
	if !edge.IsInferred() || edge.Confidence == infer.Guess {
		return
	}
	var later infer.Findings
	for _, amendment := range i.metadata.Amendments {
		if amendment.Period > period && (amendment.Channel == "" || amendment.Channel == label.Channel) {
			later |= amendment.Findings
		}
	}
	edge.Confidence = infer.AmendGrade(edge.Confidence, &edge.Evidence, edge.IsTimeOrdered, later)
}
