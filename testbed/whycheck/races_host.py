"""Races and half-applied changes, with files, processes and threads of one host."""
import csv
import json
import multiprocessing
import os
import pathlib
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import daemons
from operations import NetworkScenario, apply_commands
from scenario import Scenario, require_condition, wait_slot


class HostListReadDuringRegeneration(NetworkScenario):
    """generate truncates the host list and writes it in two parts, and main parses it when only one is written."""
    kinds, error = "early_read partial_read torn_read observed_write half_applied", "JSONDecodeError"
    files = {"hosts.json": '["sw1", "sw2"]'}
    shell = {"generate": """wait_slot 2; { echo '["sw1",'; wait_slot 7; echo '"sw2", "sw3"]'; } >hosts.json"""}

    def run_main(self) -> None:
        wait_slot(4)
        for host in json.loads(pathlib.Path("hosts.json").read_text()):
            apply_commands("ping " + host)


class SilenceFileRewrittenFromOldCopy(NetworkScenario):
    """expire renames a stale copy over the silence file, which drops the entry that main had added."""
    kinds, error, files = "lost_update overwritten_write", "refusing to reboot", {"silences.json": '["sw0"]'}
    shell = {"expire": """wait_slot 1; jq '. - ["sw0"]' silences.json >next.json
wait_slot 6; mv next.json silences.json"""}

    def run_main(self) -> None:
        path = pathlib.Path("silences.json")
        wait_slot(4)
        path.write_text(json.dumps(json.loads(path.read_text()) + ["sw1"]))
        apply_commands("save")
        wait_slot(9)
        require_condition("sw1" in json.loads(path.read_text()), "refusing to reboot")


class HalfWrittenFile(Scenario):
    """main reads topology.json between two writes of generator."""
    kinds, error = "intermediate_read early_read", "JSONDecodeError"
    files = {"topology.json": '{"nodes": []}'}
    shell = {"generator": """wait_slot 0; { echo '{"nodes": ['; wait_slot 4; echo '"a", "b"]}'; } >topology.json"""}

    def run_main(self) -> None:
        wait_slot(2)
        print(json.loads(pathlib.Path("topology.json").read_text())["nodes"])


class ListedThenDeleted(Scenario):
    """janitor deletes spool/b.msg between main's listing and its open."""
    kinds, error = "check_then_act", "batch incomplete"
    files = {"spool/a.msg": "one", "spool/b.msg": "two"}
    shell = {"janitor": "wait_slot 2; rm spool/b.msg"}

    def run_main(self) -> None:
        wait_slot(0)
        paths = sorted(pathlib.Path("spool").iterdir())
        wait_slot(4)
        try:
            print([path.read_text() for path in paths])
        except OSError:
            raise SystemExit("batch incomplete")


class ShellCounterFile(Scenario):
    """Two background subshells of main read the file `serial`, and the second overwrites the first's increment."""
    kinds, error = "lost_update", "zone would not propagate"
    files = {"serial": "2040\n"}
    shell = {"main": 'increment_serial() { local n; n=$(cat serial); wait_slot "$1"; echo $((n + 1)) >serial; }\n'
                     'increment_serial 2 & increment_serial 4 & wait\n'
                     '[[ $(cat serial) == 2042 ]] || exit_with_error "zone would not propagate"'}


class SharedTemporaryFile(Scenario):
    """west overwrites rendered.cfg between main's write and its read, so main uploads west's configuration."""
    kinds, error = "overwritten_write", "wrong site"
    shell = {"west": "wait_slot 2; echo site=west >rendered.cfg",
             "main": 'wait_slot 0; echo site=east >rendered.cfg; wait_slot 4\n'
                     'grep -q east rendered.cfg || exit_with_error "refusing to upload for the wrong site"'}


class ForkedWorkersReplaceManifest(Scenario):
    """Two forked children read manifest.json and rename a new version over it, and the second loses the first's."""
    kinds, error = "lost_update", "AssertionError"
    files = {"manifest.json": "[]"}

    def add_entry(self, entry: str, slot: int) -> None:
        entries = json.loads(pathlib.Path("manifest.json").read_text())
        wait_slot(slot)
        pathlib.Path(entry + ".tmp").write_text(json.dumps(entries + [entry]))
        os.replace(entry + ".tmp", "manifest.json")

    def run_main(self) -> None:
        children = [multiprocessing.Process(target=self.add_entry, args=item) for item in (("arm", 2), ("x86", 4))]
        for child in children:
            child.start()
        for child in children:
            child.join()
        assert len(json.loads(pathlib.Path("manifest.json").read_text())) == 2


class ChecksumOfOtherRelease(Scenario):
    """publisher, in another run, replaces the package and its checksum between main's reads of the two."""
    kinds, error, other_run = "read_skew", "download is corrupt", ("publisher",)
    files = {"package": "aaa", "package.length": "3"}
    shell = {"publisher": "wait_slot 2; printf bbbbb >package; printf 5 >package.length"}

    def run_main(self) -> None:
        package = pathlib.Path("package").read_text()
        wait_slot(5)
        require_condition(len(package) == int(pathlib.Path("package.length").read_text()), "download is corrupt")


class AclRewrittenFromOldListing(NetworkScenario):
    """blocklist replaces the ACL with an extended copy that predates main's entry, so main's entry is lost."""
    kinds, error, documents = "lost_update", "flow test failed", {"acl edge": "ssh"}

    def run_blocklist(self) -> None:
        wait_slot(0)
        entries = apply_commands("show acl edge")
        wait_slot(6)
        apply_commands(f"set acl edge {entries},bogons")

    def run_main(self) -> None:
        wait_slot(3)
        apply_commands("set acl edge " + apply_commands("show acl edge") + ",https")
        wait_slot(9)
        with ThreadPoolExecutor() as executor:
            results = executor.map(lambda name: name in apply_commands("show acl edge"), ("ssh", "https"))
            require_condition(all(results), "flow test failed")


class GitPushBehindOtherBackup(NetworkScenario):
    """nightly pushes to the shared repository after main cloned it, so main's push is not a fast-forward."""
    kinds, error = "write_conflict lost_update check_then_act", "archive was not published"
    setup = daemons.GIT_SETUP + """git clone -q --bare configs origin.git; for name in main nightly; do
git clone -q origin.git $name; git -C $name config user.name backup; git -C $name config user.email backup@test; done"""
    shell = {"nightly": "cd nightly; echo ntp >>edge2.cfg; git commit -qam Backup; wait_slot 4; git push -q",
             "main": """cd main; wait_slot 0; git pull -q; echo lldp >>edge1.cfg; git commit -qam Backup; wait_slot 10
git push -q 2>../push.log || exit_with_error 'archive was not published'"""}


class CsvReadDuringExport(NetworkScenario):
    """export rewrites the CSV file in place, and main reads it when the last row is incomplete."""
    kinds, error, files = "half_applied intermediate_read", "TypeError", {"links.csv": "port,cost\nge1,10\nge2,20\n"}

    def run_export(self) -> None:
        wait_slot(1)
        with open("links.csv", "w") as output_file:
            print("port,cost\nge1,10\nge2", end="", file=output_file, flush=True)
            wait_slot(8)
            print(",30", file=output_file)

    def run_main(self) -> None:
        wait_slot(4)
        with open("links.csv") as input_file:
            rows = list(csv.DictReader(input_file))
        for row in rows:
            apply_commands(f"set cost {row['port']} {int(row['cost'])}")


class RetentionRemovesListedBackup(NetworkScenario):
    """retention deletes a backup between main's listing and its copy."""
    kinds, error = "check_then_act", "offsite copy failed with errno 2"
    files = {"backups/a.cfg": "a", "backups/b.cfg": "b", "offsite/index": ""}
    shell = {"retention": "wait_slot 4; find backups -name 'b.*' -delete"}

    def run_main(self) -> None:
        wait_slot(1)
        try:
            for path in sorted(pathlib.Path("backups").iterdir()):
                shutil.copy(path, "offsite")
                wait_slot(7)
        except OSError as error:
            sys.exit(f"offsite copy failed with errno {error.errno}")


class GitPushBehindRemote(Scenario):
    """nightly pushes to the shared repository between main's pull and its push, which is then rejected."""
    kinds, error = "write_conflict", "backup was not published"
    setup = daemons.GIT_SETUP + """git clone -q --bare configs origin.git
for name in main nightly; do git clone -q -c user.name=$name -c user.email=$name@test origin.git $name; done"""
    shell = {"nightly": "cd nightly; echo 'ntp on' >>edge1.cfg; git commit -qam Save; wait_slot 4; git push -q",
             "main": "cd main; git pull -q; echo 'lldp on' >>edge2.cfg; git commit -qam Save; wait_slot 10\n"
                     "git push -q 2>/dev/null || exit_with_error 'backup was not published'"}


class ReservationAppendedToReplacedFile(Scenario):
    """pruner's `sed -i` replaces dhcp.hosts while main has it open, so main appends to the unlinked file."""
    kinds, error = "overwritten_write lost_update", "printer will not boot"
    files = {"dhcp.hosts": "kiosk,192.0.2.4\ncamera,192.0.2.5\n"}
    shell = {"pruner": "wait_slot 2; sed -i /kiosk/d dhcp.hosts",
             "main": "exec 7>>dhcp.hosts; wait_slot 5; echo printer,192.0.2.6 >&7; exec 7>&-\n"
                     "grep -q printer dhcp.hosts || exit_with_error 'printer will not boot'"}


class LookupBeforeRegistration(Scenario):
    """main resolves the new switch before registrar writes its record to dnsmasq's hosts directory."""
    kinds, error = "early_read", "onboarding aborted"
    files = {"hosts/core": "192.0.2.1 core.lab.test\n"}
    server = daemons.DNS_SERVER + '--local=/lab.test/ --hostsdir="$PWD/hosts"'
    shell = {"registrar": "wait_slot 5; echo '192.0.2.8 leaf8.lab.test' >hosts/leaf8; wait_slot 7\n"
                          'dig +short -p "$SERVER_PORT" @127.0.0.1 leaf8.lab.test | grep 192',
             "main": 'wait_slot 1; address=$(dig +short -p "$SERVER_PORT" @127.0.0.1 leaf8.lab.test)\n'
                     "[[ $address ]] || exit_with_error 'onboarding aborted'"}


class MirrorDeletesStagedConfig(Scenario):
    """mirror's `rsync --delete` removes the file that main staged in tftp/, before main computes its checksum."""
    kinds, error = "overwritten_write", "provisioning cannot start"
    files = {"golden/base.cfg": "ntp on\n", "tftp/base.cfg": "ntp on\n"}
    shell = {"mirror": "wait_slot 2; rsync -a --delete golden/ tftp/",
             "main": "cp golden/base.cfg tftp/leaf3.cfg; wait_slot 8\n"
                     "sha256sum tftp/leaf3.cfg 2>/dev/null || exit_with_error 'provisioning cannot start'"}
