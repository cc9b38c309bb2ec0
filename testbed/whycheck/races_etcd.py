"""Races and half-applied changes, with etcd."""
from fleet import FleetScenario, connect_etcd, get_etcd_key, run_command
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, require_condition, wait_slot


class ImageAndDigestReadMidRelease(NetworkScenario):
    """release updates the image and its digest in two etcd writes, and main reads both between them."""
    kinds, error = "half_applied read_skew early_read observed_write", "integrity check failed"
    etcd_values = {"image": "os-7.1", "digest": "sum-7.1"}
    shell = {"release": """wait_slot 1; etcdctl put "$PREFIX/image" os-7.2
wait_slot 8; etcdctl put "$PREFIX/digest" sum-7.2"""}

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(5)
        image, digest = (client.get(get_etcd_key(name))[0].decode() for name in ("image", "digest"))
        apply_commands("download " + image)
        require_condition(image[-3:] == digest[-3:], "integrity check failed")


class EtcdEarlyRead(Scenario):
    """main reads the etcd key `primary` before elector writes it."""
    kinds, error = "early_read", "nowhere to send"
    shell = {"elector": 'wait_slot 5; etcdctl put "$PREFIX/primary" db-2',
             "main": 'wait_slot 0; host=$(etcdctl get --print-value-only "$PREFIX/primary"); wait_slot 8\n'
                     '[[ -n $host ]] || exit_with_error "nowhere to send the dump"'}


class EtcdLostMember(Scenario):
    """joiner, in another run, overwrites main's addition to the etcd key `members` after a stale read."""
    kinds, error, other_run = "lost_update overwritten_write", "not registered", ("joiner",)
    etcd_values = {"members": "n1"}
    read = 'wait_slot 0; members=$(etcdctl get --print-value-only "$PREFIX/members")\n'
    shell = {"joiner": read + 'wait_slot 7; etcdctl put "$PREFIX/members" "$members,n3"',
             "main": read + 'wait_slot 4; etcdctl put "$PREFIX/members" "$members,n2"; wait_slot 11\n'
                            '[[ $(etcdctl get "$PREFIX/members") == *n2* ]] || exit_with_error "not registered"'}


class EtcdShellLostUpdate(FleetScenario):
    """enroll writes back a list of route reflector clients that it read before main's addition, which is lost."""
    kinds, error, etcd_values = "lost_update", "router has no iBGP session", {"rr/clients": "pe1"}
    shell = {"enroll": """wait_slot 0; clients=$(etcdctl get --print-value-only "$PREFIX/rr/clients")
wait_slot 6; etcdctl put "$PREFIX/rr/clients" "$clients pe2" """,
             "main": """wait_slot 2; clients=$(etcdctl get --print-value-only "$PREFIX/rr/clients")
etcdctl put "$PREFIX/rr/clients" "$clients pe3"; open_device; wait_slot 9
for client in $(etcdctl get --print-value-only "$PREFIX/rr/clients"); do send_command set session "$client" up; done
[[ $(send_command show session pe3) == up ]] || exit_with_error 'router has no iBGP session'"""}


class EtcdPairReadMidUpdate(FleetScenario):
    """renumber puts the subnet and the gateway separately, and main reads the new subnet with the old gateway."""
    kinds, error = "half_applied read_skew", "refusing an unreachable next hop"
    etcd_values = {"lan/subnet": "10.1.0.0/24", "lan/gateway": "10.1.0.1"}
    shell = {"renumber": 'wait_slot 1; etcdctl put "$PREFIX/lan/subnet" 10.2.0.0/24\n'
                         'wait_slot 8; etcdctl put "$PREFIX/lan/gateway" 10.2.0.1'}

    def run_main(self) -> None:
        import ipaddress
        client = connect_etcd()
        wait_slot(5)
        gateway, subnet = (value.decode() for value, _ in client.get_prefix(get_etcd_key("lan/")))
        if ipaddress.ip_address(gateway) not in ipaddress.ip_network(subnet):
            raise ValueError("refusing an unreachable next hop")


class EtcdFleetCompareFails(FleetScenario):
    """failover puts the key between main's read and its compare-and-swap, after main has changed the device."""
    kinds, error, etcd_values = "write_conflict", "switchover is half applied", {"vrrp/master": "gw1"}

    def run_failover(self) -> None:
        wait_slot(3)
        run_command("etcdctl", "put", get_etcd_key("vrrp/master"), "gw3")

    def run_main(self) -> None:
        client, key = connect_etcd(), get_etcd_key("vrrp/master")
        wait_slot(0)
        master, _ = client.get(key)
        Device().send_command("set priority gw2 200")
        wait_slot(7)
        require_condition(client.replace(key, master, "gw2"), "switchover is half applied")


class EtcdCompareFails(Scenario):
    """scaler changes `replicas` between main's read and its transaction, whose comparison fails."""
    kinds, error = "write_conflict check_then_act", "resize not applied"
    etcd_values = {"replicas": "3"}
    shell = {"scaler": 'wait_slot 4; etcdctl put "$PREFIX/replicas" 5',
             "main": 'count=$(etcdctl get --print-value-only "$PREFIX/replicas"); wait_slot 8\n'
                     """result=$(printf 'value("%s") = "%s"\\n\\nput %s 4\\n\\n\\n' "$PREFIX/replicas" "$count" """
                     '"$PREFIX/replicas" | etcdctl txn)\n'
                     '[[ $result == SUCCESS* ]] || exit_with_error "resize not applied"'}


class ReleasePointerBeforePayload(NetworkScenario):
    """publisher sets the current release in etcd before it writes the payload, and main follows the pointer."""
    kinds, error = "half_applied early_read", "empty configuration"
    etcd_values = {"current": "r1", "releases/r1": "vlan10"}
    shell = {"publisher": """wait_slot 1; etcdctl put "$PREFIX/current" r2; wait_slot 11
etcdctl put "$PREFIX/releases/r2" vlan20""",
             "main": """wait_slot 5; release=$(etcdctl get --print-value-only "$PREFIX/current")
etcdctl get --print-value-only "$PREFIX/releases/$release" >rendered.cfg
[[ -s rendered.cfg ]] || exit_with_error 'empty configuration'"""}


class SubnetSwapLosesComparison(NetworkScenario):
    """allocator advances the next subnet in etcd after main read it, so main's compare-and-swap fails."""
    kinds, error, etcd_values = "write_conflict check_then_act", "allocation failed", {"subnets/next": "8"}

    def allocate_subnet(self, read_slot: int, write_slot: int) -> None:
        client, key = connect_etcd(), get_etcd_key("subnets/next")
        wait_slot(read_slot)
        value = client.get(key)[0]
        wait_slot(write_slot)
        require_condition(client.replace(key, value, str(int(value) + 1)), "allocation failed")

    def run_allocator(self) -> None:
        self.allocate_subnet(3, 4)

    def run_main(self) -> None:
        self.allocate_subnet(1, 8)


class EtcdMemberListOverwritten(NetworkScenario):
    """join_b writes the member list that it read before main joined, so main's entry is lost."""
    kinds, error, etcd_values = "lost_update", "node was not admitted", {"anycast/members": "dns1"}
    shell = {"join_b": """wait_slot 0; members=$(etcdctl get --print-value-only "$PREFIX/anycast/members")
wait_slot 6; etcdctl put "$PREFIX/anycast/members" "$members,dns2" """}

    def run_main(self) -> None:
        client, key = connect_etcd(), get_etcd_key("anycast/members")
        wait_slot(3)
        client.put(key, client.get(key)[0] + b",dns3")
        apply_commands("set announce anycast on")
        wait_slot(9)
        require_condition(b"dns3" in client.get(key)[0], "node was not admitted")


class EtcdPrefixDeleteTooWide(Scenario):
    """teardown, in another run, deletes the prefix pod1, which also removes the key under pod10 that main wrote."""
    kinds, error, other_run = "overwritten_write", "fabric plan is incomplete", ("teardown",)
    etcd_values = {"pod1/asn": "64601"}
    shell = {"teardown": 'wait_slot 4; etcdctl del --prefix "$PREFIX/pod1"',
             "main": 'etcdctl put "$PREFIX/pod10/asn" 64610; wait_slot 9\n'
                     '[[ $(etcdctl get "$PREFIX/pod10/asn") ]] || exit_with_error "fabric plan is incomplete"'}
