package inspect

import (
	"context"
	"runtime"
	"sync"
)

// producerGroup runs producers that each work a bounded distance ahead of one consumer.
type producerGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// cores holds an element for each producer that does not wait for the consumer.
	cores chan struct{}
}

// newProducerGroup returns a group that the caller stops.
func newProducerGroup(ctx context.Context) *producerGroup {
	group := &producerGroup{cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
	group.ctx, group.cancel = context.WithCancel(ctx)
	return group
}

func (g *producerGroup) stopProducers() {
	g.cancel()
	g.running.Wait()
}

// queue carries the items of one producer.
type queue[T any] struct {
	batches chan []T
	unread  []T
	err     error // is set before batches is closed
}

// producer passes items to emit, and returns any error of emit.
type producer[T any] func(ctx context.Context, emit func(T) error) error

func startProducer[T any](group *producerGroup, produce producer[T]) *queue[T] {
	const batchSize, queueLength = 256, 2
	started := &queue[T]{batches: make(chan []T, queueLength)}
	group.cores <- struct{}{}
	group.running.Go(func() {
		defer close(started.batches)
		var batch []T
		sendBatch := func() {
			<-group.cores
			select {
			case started.batches <- batch:
			case <-group.ctx.Done():
			}
		}
		started.err = produce(group.ctx, func(item T) error {
			if batch = append(batch, item); len(batch) < batchSize {
				return nil
			}
			sendBatch()
			batch = make([]T, 0, batchSize)
			group.cores <- struct{}{}
			return group.ctx.Err()
		})
		if sendBatch(); started.err == nil {
			started.err = group.ctx.Err()
		}
	})
	return started
}

// takeItem returns nil and the producer's error, if any, after the last item.
func (q *queue[T]) takeItem() (*T, error) {
	for len(q.unread) == 0 {
		var isOpen bool
		if q.unread, isOpen = <-q.batches; !isOpen {
			return nil, q.err
		}
	}
	item := &q.unread[0]
	q.unread = q.unread[1:]
	return item, nil
}

// concatProcesses passes the items of each process in turn to consume, while the next processes are read.
func concatProcesses[T any](ctx context.Context, processIndexes []int, newProducer func(processIndex int) producer[T], consume func(T) error) error {
	group := newProducerGroup(ctx)
	defer group.stopProducers()
	var queues []*queue[T]
	for position := range processIndexes {
		for len(queues) < min(position+2*cap(group.cores), len(processIndexes)) {
			queues = append(queues, startProducer(group, newProducer(processIndexes[len(queues)])))
		}
		for {
			item, err := queues[position].takeItem()
			if item != nil {
				err = consume(*item)
			}
			if err != nil {
				return err
			} else if item == nil {
				break
			}
		}
		queues[position] = nil
	}
	return nil
}
