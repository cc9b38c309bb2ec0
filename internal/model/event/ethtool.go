package event

import "golang.org/x/sys/unix"

// EthtoolLayout is the extent of the structure that a command of SIOCETHTOOL writes:
// HeaderSize bytes, which start with the command, and an array of ElementSize each. The
// array's length is the signed 32-bit integer at CountOffset, shifted right by CountShift.
type EthtoolLayout struct {
	HeaderSize, CountOffset, CountShift, ElementSize uint8
}

// EthtoolLayouts is indexed by the command. A command without a layout is a gap.
var EthtoolLayouts = func() (layouts [1 << 7]EthtoolLayout) {
	const sizeCommand, sizeValue, stringSize = 4, 8, 32
	for size, commands := range map[uint8][]int{
		sizeCommand: {unix.ETHTOOL_SSET, unix.ETHTOOL_SLINKSETTINGS, unix.ETHTOOL_SWOL, unix.ETHTOOL_SMSGLVL, unix.ETHTOOL_NWAY_RST, unix.ETHTOOL_PHYS_ID,
			unix.ETHTOOL_SCOALESCE, unix.ETHTOOL_SRINGPARAM, unix.ETHTOOL_SPAUSEPARAM, unix.ETHTOOL_SCHANNELS, unix.ETHTOOL_SFEATURES, unix.ETHTOOL_SFLAGS,
			unix.ETHTOOL_SRXCSUM, unix.ETHTOOL_STXCSUM, unix.ETHTOOL_SSG, unix.ETHTOOL_STSO, unix.ETHTOOL_SGSO, unix.ETHTOOL_SGRO},
		sizeValue: {unix.ETHTOOL_GLINK, unix.ETHTOOL_GMSGLVL, unix.ETHTOOL_GFLAGS, unix.ETHTOOL_GPFLAGS,
			unix.ETHTOOL_GRXCSUM, unix.ETHTOOL_GTXCSUM, unix.ETHTOOL_GSG, unix.ETHTOOL_GTSO, unix.ETHTOOL_GUFO, unix.ETHTOOL_GGSO, unix.ETHTOOL_GGRO},
		16:  {unix.ETHTOOL_GPAUSEPARAM, unix.ETHTOOL_GFECPARAM},
		20:  {unix.ETHTOOL_GWOL},
		36:  {unix.ETHTOOL_GRINGPARAM, unix.ETHTOOL_GCHANNELS},
		40:  {unix.ETHTOOL_GEEE},
		44:  {unix.ETHTOOL_GSET, unix.ETHTOOL_GET_TS_INFO, unix.ETHTOOL_GMODULEINFO},
		92:  {unix.ETHTOOL_GCOALESCE},
		196: {unix.ETHTOOL_GDRVINFO},
	} {
		for _, command := range commands {
			layouts[command].HeaderSize = size
		}
	}
	layouts[unix.ETHTOOL_GSTRINGS] = EthtoolLayout{HeaderSize: 12, CountOffset: 8, ElementSize: stringSize}
	layouts[unix.ETHTOOL_GSTATS] = EthtoolLayout{HeaderSize: 8, CountOffset: 4, ElementSize: sizeLong}
	layouts[unix.ETHTOOL_GPHYSTATS] = layouts[unix.ETHTOOL_GSTATS]
	layouts[unix.ETHTOOL_GPERMADDR] = EthtoolLayout{HeaderSize: 8, CountOffset: 4, ElementSize: 1}
	layouts[unix.ETHTOOL_GFEATURES] = EthtoolLayout{HeaderSize: 8, CountOffset: 4, ElementSize: 4 * sizeInt}
	layouts[unix.ETHTOOL_GMODULEEEPROM] = EthtoolLayout{HeaderSize: 16, CountOffset: 12, ElementSize: 1}
	// The integer is a mask, with one element for each bit. The header includes the first.
	layouts[unix.ETHTOOL_GSSET_INFO] = EthtoolLayout{HeaderSize: 20, CountOffset: 8, ElementSize: sizeInt}
	// Three masks follow. Their length in words is the last of the four bytes, and is negative when the caller only asks for it.
	layouts[unix.ETHTOOL_GLINKSETTINGS] = EthtoolLayout{HeaderSize: 48, CountOffset: 12, CountShift: 24, ElementSize: 3 * sizeInt}
	return layouts
}()

// isUnknownEthtoolCommand reports whether a successful input is a SIOCETHTOOL whose result was not captured.
func isUnknownEthtoolCommand(e *Event) bool {
	return e.Call == unix.SYS_IOCTL && e.Arguments[1] == unix.SIOCETHTOOL && len(e.Buffers.Find(RoleStruct)) == 0
}
