package graph

import "strconv"

// separatePrivateFiles makes the device the schema of the operations on a path that was written on several devices, as in two
// mount namespaces. Reads do not show that, since a file of an overlay changes its device at its first write.
func (g *Graph) separatePrivateFiles() {
	writtenDevices, isPrivate := map[FootprintID]uint64{}, map[FootprintID]bool{}
	visitOperations := func(visit func(own *Operation, id FootprintID, device uint64)) {
		for _, current := range g.Requests {
			for index := 0; current.IsFile && current.Inode[0] != 0 && index < len(current.Operations); index++ {
				own := current.Operations[index]
				visit(own, FootprintID{channelID: own.ChannelID, target: string(own.Key)}, current.Inode[0])
			}
		}
	}
	visitOperations(func(own *Operation, id FootprintID, device uint64) {
		if own.IsWrite() {
			isPrivate[id] = isPrivate[id] || writtenDevices[id] != 0 && writtenDevices[id] != device
			writtenDevices[id] = device
		}
	})
	visitOperations(func(own *Operation, id FootprintID, device uint64) {
		if isPrivate[id] {
			own.schema = strconv.FormatUint(device, 10)
		}
	})
}
