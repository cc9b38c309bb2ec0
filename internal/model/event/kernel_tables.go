package event

// KernelTables is a set of the kernel's configuration tables. Package kernelstate says which calls use them.
type KernelTables uint16

// The tables. Those from TableNetworkSettings on exist once in each network namespace.
const (
	TableMounts KernelTables = 1 << iota
	TableModules
	TableHostName
	TableLinks // a link can move to another namespace, or have its peer there
	TableNetworkSettings
	TableAddresses
	TableRoutes // with rules and next hops
	TableNeighbors
	TableTrafficControl
	TableNetfilter // nftables, ipset and connection tracking
	TableIPsec
	TableGenericNetlink // ethtool, WireGuard and every other family, whose numbers are assigned at boot
)

// TableUse says which tables a call reads, and which it changes if it succeeds.
type TableUse struct{ Read, Written KernelTables }

// Add adds the tables of other.
func (u *TableUse) Add(other TableUse) {
	u.Read, u.Written = u.Read|other.Read, u.Written|other.Written
}

// ConvertToRead returns the use of a call that the kernel refused.
func (u TableUse) ConvertToRead() TableUse { return TableUse{Read: u.Read | u.Written} }
