package checkpoint

import (
	"crypto/subtle"
	"fmt"
	"sort"
)

// baseCursor reads the memory of one base process. At ascending addresses it decompresses each chunk once.
type baseCursor struct {
	chunk   *Chunk
	content []byte // of chunk
	err     error
}

// xorMemory replaces content by its XOR with the chunks of base from address on.
func (c *baseCursor) xorMemory(base *Process, address uint64, content []byte) {
	chunks := base.Chunks
	index := sort.Search(len(chunks), func(index int) bool { return chunks[index].Address+uint64(chunks[index].Size) > address })
	for ; c.err == nil && index < len(chunks) && chunks[index].Address < address+uint64(len(content)); index++ {
		if c.chunk != &chunks[index] {
			c.chunk = &chunks[index]
			c.content, c.err = c.chunk.Decompress(c.content)
		}
		start := max(address, c.chunk.Address)
		target := content[min(start-address, uint64(len(content))):]
		subtle.XORBytes(target, target, c.content[min(start-c.chunk.Address, uint64(len(c.content))):])
	}
}

// VisitMemory passes the content of each chunk to visit, which must not keep it.
func (p *Process) VisitMemory(visit func(address uint64, content []byte) error) (err error) {
	var cursor baseCursor
	var content []byte
	for index := range p.Chunks {
		chunk := &p.Chunks[index]
		if content, err = chunk.Decompress(content); err != nil {
			return err
		}
		if chunk.IsDelta && p.base == nil {
			return fmt.Errorf("the memory at %#x is a delta, but the base checkpoint lacks process %d", chunk.Address, p.Number)
		}
		if chunk.IsDelta {
			cursor.xorMemory(p.base, chunk.Address, content)
		}
		if cursor.err != nil {
			return cursor.err
		}
		if err := visit(chunk.Address, content); err != nil {
			return err
		}
	}
	return nil
}
