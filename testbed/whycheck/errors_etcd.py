"""Failures in which no second client takes part, with etcd."""
from typing import Any, Optional

from fleet import FleetScenario
from operations import NetworkScenario
from scenario import Scenario


class EtcdMissingKey(FleetScenario):
    """The site has no key for its ASN, and nobody writes it, so main sends a command with an empty value."""
    kinds, error, has_race = "script_error unexpected_value", "push was rejected", False
    etcd_values = {"sites/ams/asn": "64512", "sites/lon/name": "London"}
    shell = {"main": """open_device; wait_slot 2; for site in ams lon; do
  asn=$(etcdctl get --print-value-only "$PREFIX/sites/$site/asn")
  [[ $(send_command router bgp "$asn") == ok ]] || exit_with_error 'push was rejected'
done"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% Incomplete command" if words == ["router", "bgp"] else None


class EtcdEndpointDown(Scenario):
    """Nothing listens at the endpoint that main gives to etcdctl."""
    kinds, error, has_race = "error timeout", "control plane", False
    shell = {"main": 'wait_slot 0; export ETCDCTL_ENDPOINTS="127.0.0.1:$CLOSED_PORT"\n'
                     'etcdctl --command-timeout 1s get x 2>/dev/null || exit_with_error "control plane check failed"'}


class EtcdFlagConflict(Scenario):
    """etcdctl rejects --endpoints because ETCDCTL_ENDPOINTS is set, and main discards its message."""
    kinds, error, has_race = "script_error error", "control plane", False
    shell = {"main": 'wait_slot 0; etcdctl --endpoints "127.0.0.1:$CLOSED_PORT" --command-timeout 1s get x 2>/dev/null '
                     '|| exit_with_error "control plane check failed"'}


class OwnLeaseExpiresUnrefreshed(NetworkScenario):
    """main never refreshes its etcd lease, which expires during a slow command, so main's next put fails."""
    kinds, error, has_race = "expired expired_lock error_reply", "lease not found", False
    delays = {"verify": [4]}
    shell = {"main": """wait_slot 0; lease=$(etcdctl lease grant 2 | cut -d' ' -f2)
etcdctl put --lease "$lease" "$PREFIX/progress" verifying; open_device; run_cli verify image
etcdctl put --lease "$lease" "$PREFIX/progress" installing"""}
