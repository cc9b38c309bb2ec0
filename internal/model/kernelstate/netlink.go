package kernelstate

import (
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// message is one netlink message. Its body may be truncated.
type message struct {
	messageType, flags uint16
	body               []byte
}

// allMessages iterates over the messages of a datagram. syscall.ParseNetlinkMessage would reject a
// truncated datagram, which a peek returns and the Entry of a large send holds.
func allMessages(datagram []byte) iter.Seq[message] {
	return func(yield func(message) bool) {
		for rest := datagram; len(rest) >= unix.NLMSG_HDRLEN; {
			size := min(int(binary.LittleEndian.Uint32(rest)), len(rest))
			if size < unix.NLMSG_HDRLEN { // iproute2 pads its requests with zeros
				return
			}
			if !yield(message{binary.LittleEndian.Uint16(rest[4:]), binary.LittleEndian.Uint16(rest[6:]), rest[unix.NLMSG_HDRLEN:size]}) {
				return
			}
			rest = rest[min((size+unix.NLMSG_ALIGNTO-1)&^(unix.NLMSG_ALIGNTO-1), len(rest)):]
		}
	}
}

const allRoutingTables = addressTables | event.TableRoutes | event.TableNeighbors | event.TableTrafficControl

// Each object of NETLINK_ROUTE has four consecutive message types: NEW, DEL, GET and SET.
const routingVerbMask, routingVerbGet = 3, 2

// routingTables is indexed by the NEW type of an object.
var routingTables = map[uint16]event.KernelTables{
	unix.RTM_NEWLINK: event.TableLinks, unix.RTM_NEWLINKPROP: event.TableLinks, unix.RTM_NEWSTATS: event.TableLinks,
	unix.RTM_NEWNSID: event.TableLinks, unix.RTM_NEWNETCONF: event.TableNetworkSettings,
	unix.RTM_NEWADDR: event.TableAddresses, unix.RTM_NEWADDRLABEL: event.TableAddresses,
	unix.RTM_NEWROUTE: event.TableRoutes, unix.RTM_NEWRULE: event.TableRoutes, unix.RTM_NEWNEXTHOP: event.TableRoutes,
	unix.RTM_NEWNEIGH: event.TableNeighbors, unix.RTM_NEWMDB: event.TableNeighbors,
	unix.RTM_NEWQDISC: event.TableTrafficControl, unix.RTM_NEWTCLASS: event.TableTrafficControl,
	unix.RTM_NEWTFILTER: event.TableTrafficControl, unix.RTM_NEWACTION: event.TableTrafficControl,
	unix.RTM_NEWCHAIN: event.TableTrafficControl,
}

// HasTables reports whether the messages of a netlink protocol use any table.
func HasTables(protocol int) bool {
	used, _ := classifyMessage(protocol, message{messageType: unix.GENL_ID_CTRL + 1})
	return used != 0
}

// classifyMessage returns the tables of a request or reply. isQuery is false for a request of an unknown type.
func classifyMessage(protocol int, parsed message) (used event.KernelTables, isQuery bool) {
	// The two bits of a dump mean NLM_F_REPLACE and NLM_F_EXCL in a change, and those contradict each other.
	isDump := parsed.flags&unix.NLM_F_DUMP == unix.NLM_F_DUMP
	switch {
	case parsed.messageType < unix.NLMSG_MIN_TYPE:
		return 0, true
	case protocol == unix.NETLINK_ROUTE:
		used, isKnown := routingTables[parsed.messageType&^routingVerbMask]
		if !isKnown {
			used = allRoutingTables
		}
		return used, parsed.messageType&routingVerbMask == routingVerbGet
	case protocol == unix.NETLINK_NETFILTER: // nftables takes changes only after an NFNL_MSG_BATCH_BEGIN, which is no query
		return event.TableNetfilter, isDump || parsed.messageType>>8 == unix.NFNL_SUBSYS_NFTABLES
	case protocol == unix.NETLINK_XFRM:
		return event.TableIPsec, isDump
	case protocol == unix.NETLINK_GENERIC && parsed.messageType != unix.GENL_ID_CTRL:
		return event.TableGenericNetlink, isDump
	default:
		return 0, true
	}
}

// ClassifyRequests returns the use of a datagram that was sent to the kernel, and the number of its messages.
func ClassifyRequests(protocol int, datagram []byte) (use event.TableUse, messageCount int) {
	for request := range allMessages(datagram) {
		used, isQuery := classifyMessage(protocol, request)
		if isQuery {
			use.Read |= used
		} else {
			use.Written |= used
		}
		messageCount++
	}
	return use, messageCount
}

// ClassifyReplies returns the tables whose state a datagram from the kernel shows, as a reply, an error or a notification.
// errno is that of its last error, or 0.
func ClassifyReplies(protocol int, datagram []byte) (shown event.KernelTables, errno unix.Errno) {
	const errnoSize = 4 // in struct nlmsgerr, before the header of the request
	for reply := range allMessages(datagram) {
		if reply.messageType == unix.NLMSG_ERROR && len(reply.body) >= errnoSize && binary.LittleEndian.Uint32(reply.body) != 0 {
			refused, _ := ClassifyRequests(protocol, reply.body[errnoSize:min(len(reply.body), unix.SizeofNlMsgerr)])
			shown, errno = shown|refused.Read|refused.Written, unix.Errno(-binary.LittleEndian.Uint32(reply.body))
		}
		used, _ := classifyMessage(protocol, reply)
		shown |= used
	}
	return shown, errno
}
