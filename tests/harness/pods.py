"""Runs the containers of packaging/kubernetes in Linux namespaces, without a container engine.

A pod has its own network, IPC, PID and mount namespaces. Its read-only root file system has the
unpacked Debian package and this machine's programs and libraries, but not the checkout. A shared
/etc/hosts replaces DNS. The pods' bridge is in a namespace without any other interface.
"""

import json
import os
import re
import secrets
import signal
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import-untyped]

from harness.programs import REPOSITORY_ROOT, run_program
from harness.waiting import wait_until

NAMESPACE = "tickets"
ZONE_FIELD = "metadata.labels['topology.kubernetes.io/zone']"
NSENTER = Path("/usr/bin/nsenter")


def read_dockerfile_instruction(name: str) -> str:
    dockerfile = (REPOSITORY_ROOT / "packaging/Dockerfile").read_text()
    [value] = re.findall(rf"^{name} (.*)$", dockerfile, re.MULTILINE)
    return str(value)


def read_manifest(kind: str, name: str) -> Any:
    [manifest] = (
        document
        for path in (REPOSITORY_ROOT / "packaging/kubernetes").glob("*.yaml")
        for document in yaml.safe_load_all(path.read_text())
        if (document["kind"], document["metadata"]["name"]) == (kind, name)
    )
    return manifest


def build_container_command(container: Any, fields: dict[str, str]) -> list[str]:
    """Combines the container's command and args with the image's, and expands $(VARIABLE)."""
    if "command" in container:
        command = container["command"] + container.get("args", [])
    else:
        arguments = container.get("args") or json.loads(read_dockerfile_instruction("CMD"))
        command = json.loads(read_dockerfile_instruction("ENTRYPOINT")) + arguments
    variables = {
        variable["name"]: fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
        for variable in container.get("env", [])
    }
    return [re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], word) for word in command]


def run_ip(namespace: str, command: str) -> None:
    run_program(Path("/bin/ip"), "-netns", namespace, *command.split())


class Pod:
    """A running pod with one container, whose command is process 1."""

    def __init__(
        self, container: Any, namespace: str, bwrap_arguments: Sequence[str], log_path: Path
    ) -> None:
        self.container = container
        self.log_path = log_path
        self.resources = ExitStack()
        read_descriptor, write_descriptor = os.pipe()
        command = ["ip", "netns", "exec", namespace, "bwrap", "--info-fd", str(write_descriptor)]
        with log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [*command, *bwrap_arguments],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                pass_fds=[write_descriptor],
            )
        os.close(write_descriptor)
        with os.fdopen(read_descriptor) as info_file:
            self._process_id = int(json.load(info_file)["child-pid"])

    def build_exec_command(self, *command: object) -> list[str]:
        """Returns the equivalent of `kubectl exec`."""
        target_flags = [f"--target={self._process_id}", "--net", "--mount", "--ipc", "--pid"]
        return [*map(str, [NSENTER, *target_flags, *build_user_prefix(), *command])]

    def execute(self, *command: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_program(NSENTER, *self.build_exec_command(*command)[1:], **options)

    def fetch_metrics(self, port: int) -> list[str]:
        return self.execute("curl", "-f", f"http://127.0.0.1:{port}/metrics").stdout.splitlines()

    def run_probe(self, name: str) -> bool:
        assert self.process.poll() is None, f"the container exited:\n{self.log_path.read_text()}"
        probe = self.container[name]
        if "exec" in probe:
            command = probe["exec"]["command"]
        else:
            command = ["curl", "-f", "http://127.0.0.1:{port}{path}".format(**probe["httpGet"])]
        return self.execute(*command, check=False).returncode == 0

    def wait_for_probe(self, name: str) -> None:
        wait_until(lambda: self.run_probe(name), f"{name} of {self.log_path.stem} succeeds", 60)

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.process.poll() is None:
            os.kill(self._process_id, signal_number)

    def delete(self, signal_number: signal.Signals = signal.SIGKILL) -> int:
        """Stops the container and removes the network interface. Returns the exit status."""
        self.send_signal(signal_number)
        exit_status = self.process.wait(timeout=60)
        self.resources.close()
        return exit_status


def build_user_prefix() -> list[str]:
    user_id, group_id = read_dockerfile_instruction("USER").split(":")
    user_flags = [f"--reuid={user_id}", f"--regid={group_id}", "--clear-groups", "--no-new-privs"]
    return ["/bin/setpriv", *user_flags, "/bin/env", "-i", "PATH=/usr/bin:/bin"]


class PodNetwork:
    """The pods, host names, volumes and secret of one Kubernetes namespace."""

    def __init__(self, directory: Path, package_root: Path, cleanup: ExitStack) -> None:
        self._directory = directory
        self._package_root = package_root
        self._cleanup = cleanup
        self._host_records: dict[str, str] = {}
        self._secret = {"password": secrets.token_hex(), "cluster-secret": secrets.token_hex()}
        self.admin_password, self.password = self._secret["password"], secrets.token_hex()
        # The load generator starts transfers, and uses that same user on the proxies.
        users = [f"shop = application {self.password}", f"bench = admin {self.admin_password}"]
        self._secret["users"] = "\n".join(users)
        (directory / "etc").mkdir()
        (directory / "etc/nsswitch.conf").write_text("hosts: files\n")
        self._bridge_namespace = self._create_namespace(cleanup)
        run_ip(self._bridge_namespace, "link add bridge0 up type bridge")

    def start_pod(self, workload: Any, name: str, host_number: int, zone: str = "") -> Pod:
        """Starts a pod of `workload` at 192.168.0.`host_number`, without updating its name."""
        [container] = workload["spec"]["template"]["spec"]["containers"]
        fields = {"metadata.name": name, "metadata.namespace": NAMESPACE, ZONE_FIELD: zone}
        resources = self._cleanup.enter_context(ExitStack())
        namespace = self._connect_namespace(host_number, resources)
        bwrap_arguments = [
            *["--unshare-ipc", "--unshare-pid", "--as-pid-1"],
            *["--ro-bind", f"{self._package_root}/usr", "/usr"],
            *["--ro-bind", f"{self._directory}/etc", "/etc"],
            *(word for path in ["/bin", "/lib", "/lib64"] for word in ["--ro-bind", path, path]),
            *["--proc", "/proc", "--dev", "/dev", "--perms", "1777", "--tmpfs", "/dev/shm"],
            *self._prepare_volumes(workload, name),
            *["--remount-ro", "/", "--chdir", "/", *build_user_prefix()],
            *build_container_command(container, fields),
        ]
        pod = Pod(container, namespace, bwrap_arguments, self._directory / f"{name}.log")
        pod.resources.push(resources)
        self._cleanup.callback(pod.delete)
        return pod

    def publish_name(self, name: str, host_number: int) -> None:
        """Resolves `name`, also with the namespace's suffix, to 192.168.0.`host_number`."""
        self._host_records[name] = f"192.168.0.{host_number} {name} {name}.{NAMESPACE}.svc\n"
        temporary_path = self._directory / "etc/hosts.tmp"
        temporary_path.write_text("".join(self._host_records.values()))
        temporary_path.replace(self._directory / "etc/hosts")

    def format_logs(self) -> str:
        paths = sorted(self._directory.rglob("*.log"))
        text_paths = (path for path in paths if "data" not in path.parent.parts[-2:])
        return "\n".join(f"{path}:\n{path.read_text()[-4000:]}" for path in text_paths)

    def _create_namespace(self, resources: ExitStack) -> str:
        namespace = f"slotkv-{secrets.token_hex(6)}"
        run_program(Path("/bin/ip"), "netns", "add", namespace)
        resources.callback(run_program, Path("/bin/ip"), "netns", "delete", namespace)
        return namespace

    def _connect_namespace(self, host_number: int, resources: ExitStack) -> str:
        namespace = self._create_namespace(resources)
        link = f"pod{host_number}"
        veth_arguments = f"type veth peer name eth0 netns {namespace}"
        run_ip(self._bridge_namespace, f"link add {link} up master bridge0 {veth_arguments}")
        resources.callback(run_ip, self._bridge_namespace, f"link delete {link}")
        # A MAC address that follows from the IP address keeps the ARP caches of other pods valid.
        run_ip(namespace, f"link set eth0 address 02:00:00:00:00:{host_number:02x} up")
        run_ip(namespace, f"address add 192.168.0.{host_number}/24 dev eth0")
        run_ip(namespace, "link set lo up")
        return namespace

    def _prepare_volumes(self, workload: Any, pod_name: str) -> list[str]:
        """Creates the pod's missing volumes, and returns the flags of bwrap that mount them."""
        pod_spec = workload["spec"]["template"]["spec"]
        paths = {}
        for claim in workload["spec"].get("volumeClaimTemplates", []):
            name = claim["metadata"]["name"]
            paths[name] = self._directory / f"{name}-{pod_name}"
            paths[name].mkdir(exist_ok=True)
            os.chown(paths[name], 0, pod_spec["securityContext"]["fsGroup"])
            paths[name].chmod(0o2775)
        for volume in pod_spec.get("volumes", []):
            path = paths[volume["name"]] = self._directory / f"{volume['name']}-{pod_name}"
            path.mkdir(exist_ok=True)
            all_items = [{"key": key, "path": key} for key in self._secret]
            for item in volume["secret"].get("items", all_items):
                (path / item["path"]).write_text(self._secret[item["key"]])
        flags = []
        for mount in pod_spec["containers"][0].get("volumeMounts", []):
            option = "--ro-bind" if mount.get("readOnly") else "--bind"
            # bwrap would create the parent directories of a mount point with mode 0700.
            flags += ["--dir", mount["mountPath"]]
            flags += [option, str(paths[mount["name"]]), mount["mountPath"]]
        return flags
