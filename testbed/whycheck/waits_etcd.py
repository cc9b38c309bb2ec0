"""Waits for locks, capacity and other waiters, with etcd."""
from scenario import Scenario


class EtcdWatchEndsBeforePut(Scenario):
    """controller writes the key after timeout(1) has ended main's watch."""
    kinds, error = "early_read timeout", "no assignment"
    shell = {"controller": 'wait_slot 10; etcdctl put "$PREFIX/role" spine',
             "main": 'wait_slot 1; [[ $(timeout 1.2 etcdctl watch "$PREFIX/role") ]] || '
                     'exit_with_error "no assignment"'}
