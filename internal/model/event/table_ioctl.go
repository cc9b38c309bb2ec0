package event

import "golang.org/x/sys/unix"

// Requests of ioctl that package unix does not define.
const (
	IoctlSetNonblocking   = 0x5421 // FIONBIO
	IoctlClearCloseOnExec = 0x5450 // FIONCLEX
	IoctlSetCloseOnExec   = 0x5451 // FIOCLEX
	IoctlSetAsync         = 0x5452 // FIOASYNC
)

func init() {
	defineMultiplexed(unix.SYS_IOCTL, "ioctl", 1, ^uint32(0))
	defineFileControls() // the shim searches in this order, and Python sets FIONBIO twice per request
	defineTerminalControls()
	defineNetworkControls()
}

// defineCommands adds requests that write no memory.
func defineCommands(flags Flags, requests ...uint32) {
	defineVariants(unix.SYS_IOCTL, requests, "di", flags)
}

// defineQueries adds requests that write size bytes through their third argument.
func defineQueries(size uint16, requests ...uint32) {
	defineVariants(unix.SYS_IOCTL, requests, "dip", 0, describeOutput(2, size))
}

func defineTerminalControls() {
	const sizeTerminal, sizeTerminal2, sizeWindow, sizeSerialPort, sizeSerialCounters, sizeRS485 = 36, 44, 8, 72, 80, 32
	defineQueries(sizeTerminal, unix.TCGETS, unix.TIOCGLCKTRMIOS)
	defineQueries(sizeTerminal2, unix.TCGETS2)
	defineQueries(sizeWindow, unix.TIOCGWINSZ)
	defineQueries(sizeSerialPort, unix.TIOCGSERIAL)
	defineQueries(sizeSerialCounters, unix.TIOCGICOUNT)
	defineQueries(sizeRS485, unix.TIOCGRS485, unix.TIOCSRS485)
	defineQueries(sizeInt, unix.TIOCINQ, unix.TIOCOUTQ, unix.TIOCGPGRP, unix.TIOCGSID, unix.TIOCGPTN, unix.TIOCGETD, unix.TIOCMGET,
		unix.TIOCGDEV, unix.TIOCGPKT, unix.TIOCGPTLCK, unix.TIOCGEXCL, unix.TIOCGSOFTCAR)
	defineCommands(0, unix.TCSETS, unix.TCSETS2, unix.TCFLSH, unix.TCXONC, unix.TIOCSWINSZ, unix.TIOCSPGRP, unix.TIOCSCTTY, unix.TIOCNOTTY,
		unix.TIOCSPTLCK, unix.TIOCPKT, unix.TIOCEXCL, unix.TIOCNXCL, unix.TIOCGPTPEER, unix.TIOCMSET, unix.TIOCMBIS, unix.TIOCMBIC,
		unix.TIOCSETD, unix.TIOCSSERIAL, unix.TIOCSIG, unix.TIOCSTI, unix.TIOCSSOFTCAR)
	defineCommands(FlagBlocking, unix.TCSETSW, unix.TCSETSF, unix.TCSETSW2, unix.TCSETSF2, unix.TCSBRK, unix.TCSBRKP, unix.TIOCSBRK, unix.TIOCCBRK, unix.TIOCMIWAIT)
}

func defineFileControls() {
	const getExtendedAttributes, sizeExtendedAttributes, getBlockSize = 0x801c581f, 28, 2 // FS_IOC_FSGETXATTR, struct fsxattr, FIGETBSZ
	const getVersion = 0x80087601                                                         // FS_IOC_GETVERSION, which writes an int
	defineCommands(0, IoctlSetNonblocking, IoctlSetCloseOnExec, IoctlClearCloseOnExec, IoctlSetAsync, unix.FICLONE, unix.FICLONERANGE, unix.FS_IOC_SETFLAGS)
	defineQueries(sizeInt, unix.FS_IOC_GETFLAGS, getVersion, getBlockSize, unix.BLKSSZGET, unix.BLKPBSZGET, unix.BLKROGET, unix.RNDGETENTCNT)
	defineQueries(sizeLong, unix.BLKGETSIZE, unix.BLKGETSIZE64)
	defineQueries(sizeExtendedAttributes, getExtendedAttributes)
	const mapExtents = 0xc020660b // FS_IOC_FIEMAP, which cp and apt try and many file systems lack
	disableVariants(unix.SYS_IOCTL, []uint32{mapExtents}, "di", unix.EOPNOTSUPP)
}

func defineNetworkControls() {
	const sizeInterfaceRequest, sizeARPRequest = 40, 68
	defineQueries(sizeInt, unix.SIOCATMARK, unix.SIOCGPGRP, unix.SIOCOUTQNSD, unix.TUNGETFEATURES)
	defineQueries(sizeTime, unix.SIOCGSTAMP, unix.SIOCGSTAMPNS)
	defineQueries(sizeARPRequest, unix.SIOCGARP)
	defineQueries(sizeInterfaceRequest, unix.SIOCGIFNAME, unix.SIOCGIFINDEX, unix.SIOCGIFFLAGS, unix.SIOCGIFADDR, unix.SIOCGIFDSTADDR,
		unix.SIOCGIFBRDADDR, unix.SIOCGIFNETMASK, unix.SIOCGIFMETRIC, unix.SIOCGIFMTU, unix.SIOCGIFHWADDR, unix.SIOCGIFTXQLEN, unix.SIOCGIFMAP,
		unix.SIOCGMIIPHY, unix.SIOCGMIIREG, unix.TUNSETIFF, unix.TUNGETIFF)
	// The length comes first, so that the replay shim has restored it when it finds the array.
	defineVariants(unix.SYS_IOCTL, []uint32{unix.SIOCGIFCONF}, "dip", 0, describeOutput(2, sizeInt),
		describeArray(DirectionOut, ShapeInterfaceList, RoleStruct, 2, 0, 0))
	defineVariants(unix.SYS_IOCTL, []uint32{unix.SIOCETHTOOL}, "dip", 0, describeArray(DirectionOut, ShapeEthtoolRequest, RoleStruct, 2, 0, 0))
	defineCommands(0, unix.SIOCSIFFLAGS, unix.SIOCSIFADDR, unix.SIOCSIFDSTADDR, unix.SIOCSIFBRDADDR, unix.SIOCSIFNETMASK, unix.SIOCSIFMTU,
		unix.SIOCSIFHWADDR, unix.SIOCSIFTXQLEN, unix.SIOCSIFNAME, unix.SIOCDIFADDR, unix.SIOCADDRT, unix.SIOCDELRT, unix.SIOCSPGRP,
		unix.SIOCADDMULTI, unix.SIOCDELMULTI, unix.SIOCSARP, unix.SIOCDARP,
		unix.SIOCBRADDBR, unix.SIOCBRDELBR, unix.SIOCBRADDIF, unix.SIOCBRDELIF, unix.TUNSETPERSIST, unix.TUNSETOWNER, unix.TUNSETGROUP)
}
