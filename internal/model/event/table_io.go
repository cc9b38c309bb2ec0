package event

import "golang.org/x/sys/unix"

func init() {
	defineTransfers()
	defineSockets()
	defineReadiness()
	defineDescriptors()
}

func defineTransfers() {
	sent := describeArray(DirectionIn, ShapeCounted, RolePayload, 1, 2, 1)
	received := describeResult(RolePayload, 1, 2)
	sentVector := describeArray(DirectionIn, ShapeVector, RolePayload, 1, 2, 0)
	receivedVector := describeArray(DirectionOut, ShapeVector, RolePayload, 1, 2, 0)

	defineAccess(unix.SYS_READ, "read", "dpl", FlagReceive, received)
	defineAccess(unix.SYS_PREAD64, "pread64", "dpll", FlagReceive, received)
	defineAccess(unix.SYS_READV, "readv", "dpi", FlagReceive, receivedVector)
	defineAccess(unix.SYS_PREADV, "preadv", "dpil", FlagReceive, receivedVector)
	defineAccess(unix.SYS_PREADV2, "preadv2", "dpil_i", FlagReceive, receivedVector)
	defineAccess(unix.SYS_RECVFROM, "recvfrom", "dplipp", FlagReceive, received,
		describeArray(DirectionOut, ShapeLengthPointer, RolePeerAddress, 4, 5, 0))
	defineAccess(unix.SYS_RECVMSG, "recvmsg", "dpi", FlagReceive, describeArray(DirectionOut, ShapeMessage, RolePayload, 1, 0, 0))
	defineAccess(unix.SYS_RECVMMSG, "recvmmsg", "dpiip", FlagReceive,
		describeArray(DirectionOut, ShapeMessageArray, RolePayload, 1, 2, 0), describeOutput(4, sizeTime))

	defineAccess(unix.SYS_WRITE, "write", "dpl", FlagSend, sent)
	defineAccess(unix.SYS_PWRITE64, "pwrite64", "dpll", FlagSend, sent)
	defineAccess(unix.SYS_WRITEV, "writev", "dpi", FlagSend, sentVector)
	defineAccess(unix.SYS_PWRITEV, "pwritev", "dpil", FlagSend, sentVector)
	defineAccess(unix.SYS_PWRITEV2, "pwritev2", "dpil_i", FlagSend, sentVector)
	defineAccess(unix.SYS_SENDTO, "sendto", "dplipi", FlagSend|FlagAddLocalAddress, sent,
		describeArray(DirectionIn, ShapeCounted, RolePeerAddress, 4, 5, 1))
	defineAccess(unix.SYS_SENDMSG, "sendmsg", "dpi", FlagSend|FlagAddLocalAddress, describeArray(DirectionIn, ShapeMessage, RolePayload, 1, 0, 0))
	defineAccess(unix.SYS_SENDMMSG, "sendmmsg", "dpii", FlagSend|FlagAddLocalAddress, describeArray(DirectionIn|DirectionOut, ShapeMessageArray, RolePayload, 1, 2, 0))

	// These move bytes that the process never sees, so replay needs only their counts, unless they are output; see RolePayloadRest.
	defineAccess(unix.SYS_SENDFILE, "sendfile", "ddpl", 0, describeOutput(2, sizeLong))
	defineAccess(unix.SYS_SPLICE, "splice", "dpdpli", 0, describeOutput(1, sizeLong), describeOutput(3, sizeLong))
	// Without FeatureCopyCalls these two are inputs that fail with ENOSYS.
	defineAccess(unix.SYS_TEE, "tee", "ddli", 0)
	defineAccess(unix.SYS_VMSPLICE, "vmsplice", "dpii", FlagSend, sentVector)
	defineDisabled(unix.SYS_COPY_FILE_RANGE, "copy_file_range", unix.ENOSYS)
	// These are gaps if they succeed, except for isPassiveRing. Up to release 0.4.0 they failed with ENOSYS.
	defineInput(unix.SYS_IO_URING_SETUP, "io_uring_setup", "_p", describeOutput(1, sizeRingParameters))
	defineInput(unix.SYS_IO_SETUP, "io_setup", "")
}

func defineSockets() {
	givenAddress := describeArray(DirectionIn, ShapeCounted, RolePeerAddress, 1, 2, 1)
	returnedAddress := describeArray(DirectionOut, ShapeLengthPointer, RolePeerAddress, 1, 2, 0)

	defineImmediateAccess(unix.SYS_SOCKET, "socket", "iii", 0)
	defineImmediateAccess(unix.SYS_SOCKETPAIR, "socketpair", "iiip", 0, describeFailureOutput(3, 2*sizeInt))
	defineImmediateAccess(unix.SYS_BIND, "bind", "dpi", FlagAddLocalAddress, givenAddress)
	defineImmediateAccess(unix.SYS_LISTEN, "listen", "di", FlagAddLocalAddress)
	defineImmediateAccess(unix.SYS_SHUTDOWN, "shutdown", "di", 0)
	defineAccess(unix.SYS_CONNECT, "connect", "dpi", FlagAddLocalAddress, givenAddress)
	defineAccess(unix.SYS_ACCEPT, "accept", "dpp", FlagAddConnection, returnedAddress)
	defineAccess(unix.SYS_ACCEPT4, "accept4", "dppi", FlagAddConnection, returnedAddress)
	defineInput(unix.SYS_SETSOCKOPT, "setsockopt", "diipi")

	// A caller asks for the required length with a null buffer, or gets it with ERANGE.
	describeLength := func(argument uint8) BufferSpec {
		return BufferSpec{Direction: DirectionOutAlways, Shape: ShapeFixed, Role: RoleLength, Argument: argument, Size: sizeInt}
	}
	defineInput(unix.SYS_GETSOCKNAME, "getsockname", "dpp", describeLength(2), returnedAddress)
	defineInput(unix.SYS_GETPEERNAME, "getpeername", "dpp", describeLength(2), returnedAddress)
	defineInput(unix.SYS_GETSOCKOPT, "getsockopt", "diipp", describeLength(4), describeArray(DirectionOut, ShapeLengthPointer, RoleStruct, 3, 4, 0))
}

func defineReadiness() {
	pollEntries := describeArray(DirectionIn|DirectionOutAlways, ShapeCounted, RoleStruct, 0, 1, sizePollEntry)
	defineAccess(unix.SYS_POLL, "poll", "pii", 0, pollEntries)
	defineAccess(unix.SYS_PPOLL, "ppoll", "pipp", 0, pollEntries, describeStruct(DirectionIn|DirectionOutAlways, 2, sizeTime))

	var selectBuffers []BufferSpec
	for argument := uint8(1); argument <= 3; argument++ {
		selectBuffers = append(selectBuffers, describeArray(DirectionIn|DirectionOut, ShapeDescriptorSet, RoleStruct, argument, 0, 0))
	}
	selectBuffers = append(selectBuffers, describeStruct(DirectionIn|DirectionOutAlways, 4, sizeTime))
	defineAccess(unix.SYS_SELECT, "select", "ipppp", 0, selectBuffers...)
	defineAccess(unix.SYS_PSELECT6, "pselect6", "ipppp", 0, selectBuffers...)

	readyEvents := describeArray(DirectionOut, ShapeResult, RoleStruct, 1, 2, sizeEpollEvent)
	defineImmediateAccess(unix.SYS_EPOLL_CREATE, "epoll_create", "i", 0)
	defineImmediateAccess(unix.SYS_EPOLL_CREATE1, "epoll_create1", "i", 0)
	defineImmediateAccess(unix.SYS_EPOLL_CTL, "epoll_ctl", "didp", 0, describeStruct(DirectionIn, 3, sizeEpollEvent))
	defineAccess(unix.SYS_EPOLL_WAIT, "epoll_wait", "dpii", 0, readyEvents)
	defineAccess(unix.SYS_EPOLL_PWAIT, "epoll_pwait", "dpii", 0, readyEvents)
	defineAccess(unix.SYS_EPOLL_PWAIT2, "epoll_pwait2", "dpip", 0, readyEvents)
}

func defineDescriptors() {
	defineAccess(unix.SYS_CLOSE, "close", "d", 0)
	defineAccess(unix.SYS_CLOSE_RANGE, "close_range", "iii", 0)
	defineImmediateAccess(unix.SYS_DUP, "dup", "d", 0)
	defineImmediateAccess(unix.SYS_DUP2, "dup2", "dd", 0)
	defineImmediateAccess(unix.SYS_DUP3, "dup3", "ddi", 0)
	defineImmediateAccess(unix.SYS_PIPE, "pipe", "p", 0, describeOutput(0, 2*sizeInt))
	defineImmediateAccess(unix.SYS_PIPE2, "pipe2", "pi", 0, describeOutput(0, 2*sizeInt))
	defineImmediateAccess(unix.SYS_EVENTFD, "eventfd", "i", 0)
	defineImmediateAccess(unix.SYS_EVENTFD2, "eventfd2", "ii", 0)
	defineImmediateAccess(unix.SYS_SIGNALFD, "signalfd", "dp", 0)
	defineImmediateAccess(unix.SYS_SIGNALFD4, "signalfd4", "dp_i", 0)
	defineImmediateAccess(unix.SYS_TIMERFD_CREATE, "timerfd_create", "ii", 0)
	defineImmediateAccess(unix.SYS_INOTIFY_INIT, "inotify_init", "", 0)
	defineImmediateAccess(unix.SYS_INOTIFY_INIT1, "inotify_init1", "i", 0)
	defineImmediateAccess(unix.SYS_MEMFD_CREATE, "memfd_create", "pi", 0, describePath(0))
	defineImmediateAccess(unix.SYS_PIDFD_OPEN, "pidfd_open", "ii", 0)
	defineInput(unix.SYS_TIMERFD_SETTIME, "timerfd_settime", "dipp", describeOutput(3, sizeTimer))
	defineInput(unix.SYS_TIMERFD_GETTIME, "timerfd_gettime", "dp", describeOutput(1, sizeTimer))
	defineInput(unix.SYS_INOTIFY_ADD_WATCH, "inotify_add_watch", "dpi", describePath(1))
	defineInput(unix.SYS_INOTIFY_RM_WATCH, "inotify_rm_watch", "di")

	defineInput(unix.SYS_KCMP, "kcmp", "iiiii")

	const sizeFileLock, queryDuplicate, queryCreated = 32, 1027, 1028 // F_DUPFD_QUERY, F_CREATED_QUERY
	defineMultiplexed(unix.SYS_FCNTL, "fcntl", 1, ^uint32(0))
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_GETFD, unix.F_GETFL, unix.F_GETOWN, unix.F_GETSIG, unix.F_GETLEASE, unix.F_GETPIPE_SZ, unix.F_GET_SEALS, queryCreated}, "di", 0)
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_SETFD, unix.F_SETFL, unix.F_SETOWN, unix.F_SETSIG, unix.F_SETLEASE, unix.F_NOTIFY, unix.F_SETPIPE_SZ, unix.F_ADD_SEALS, queryDuplicate}, "dii", 0)
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_DUPFD, unix.F_DUPFD_CLOEXEC}, "dii", FlagAccess)
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_SETLK, unix.F_SETLKW, unix.F_OFD_SETLK, unix.F_OFD_SETLKW}, "dip", FlagAccess|FlagBlocking, describeStruct(DirectionIn, 2, sizeFileLock))
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_GETLK, unix.F_OFD_GETLK}, "dip", 0, describeOutput(2, sizeFileLock))
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_SETOWN_EX, unix.F_SET_RW_HINT}, "dip", 0)
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_GETOWN_EX}, "dip", 0, describeOutput(2, 2*sizeInt))
	defineVariants(unix.SYS_FCNTL, []uint32{unix.F_GET_RW_HINT}, "dip", 0, describeOutput(2, sizeLong))
}
