"""Has Prometheus scrape a real cluster, and runs the dashboard's queries and the alert rules.

Usage: scrape.py DIRECTORY_WITH_BOTH_BINARIES
"""

import json
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from os import kill
from pathlib import Path
from signal import SIGKILL
from typing import Any
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
PATIENCE = 90.0


def wait_until(what: str, missing: Callable[[], object]) -> None:
    began = time.monotonic()
    while left := missing():
        if time.monotonic() > began + PATIENCE:
            sys.exit(f"waited {PATIENCE:.0f} s until {what}: {left}")
        time.sleep(0.2)
    print(f"ok: {what}")


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Site:
    """Seven replicas, one of which lies, with a gateway and a Prometheus."""

    def __init__(self, binaries: Path, root: Path, stack: ExitStack) -> None:
        self.binaries, self.root, self.stack = binaries, root, stack
        self.gateway, self.prometheus = free_address(), free_address()
        self.replicas: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, command: list[Any]) -> subprocess.Popen[bytes]:
        with (self.root / "log").open("ab") as log:
            process = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return process

    def quorate(self, line: str) -> list[Any]:
        return [self.binaries / "quorate", *line.split()]

    def start_cluster(self) -> list[dict[str, Any]]:
        """Returns the replicas, each started again with a port for its metrics."""
        self.stack.callback(subprocess.run, self.quorate("dev clean --dir c"), cwd=self.root)
        flags = "--dir c --faults 2 --liars 1 --attack silent --gateways 0 --base-port 0"
        self.start([self.binaries / "quorate-lab", "cluster", *flags.split()])
        manifest = self.root / "c/dev.json"
        wait_until("the cluster is ready", lambda: not manifest.exists())
        nodes: list[dict[str, Any]] = json.loads(manifest.read_text())["nodes"]
        for node in nodes:
            kill(node["pid"], SIGKILL)
            node["metrics"] = free_address()
            with (self.root / "c/nodes" / node["name"] / "replica.toml").open("a") as config:
                config.write(f'metrics = "{node["metrics"]}"\n')
        pids = [Path(f"/proc/{node['pid']}") for node in nodes]
        wait_until("the replicas have stopped", lambda: [pid for pid in pids if pid.exists()])
        self.replicas = {node["name"]: self.start(node["command"]) for node in nodes}
        return nodes

    def start_gateway(self) -> str:
        """Its credential expires in a day. Returns the address of its metrics."""
        issue = "namespace issue app --owner c/client/dev.owner --role writer --expires-in 1d"
        subprocess.run(self.quorate(issue), cwd=self.root, check=True, stdout=subprocess.DEVNULL)
        config = 'map_file = "c/operator/cluster.map"\ncredential_file = "app"\n'
        (self.root / "app.toml").write_text(config)
        metrics = free_address()
        flags = f"--config app.toml --listen {self.gateway} --metrics {metrics}"
        self.start(self.quorate(f"gateway {flags}"))
        return metrics

    def start_prometheus(self, nodes: list[dict[str, Any]], gateway: str) -> None:
        # alerts.test.yml checks the rules' waits. Here they are cut to a few scrapes.
        rules = re.sub(r"for: \d+m", "for: 3s", (DEPLOY / "alerts.yml").read_text())
        (self.root / "alerts.yml").write_text(rules)
        replicas = [
            {"targets": [n["metrics"]], "labels": {"group": str(n["group"]), "instance": n["name"]}}
            for n in nodes
        ]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [
                {"job_name": "quorate-replica", "static_configs": replicas},
                {"job_name": "quorate-gateway", "static_configs": [{"targets": [gateway]}]},
            ],
        }
        (self.root / "prometheus.yml").write_text(json.dumps(config))
        flags = "--config.file=prometheus.yml --storage.tsdb.path=tsdb"
        self.start(["prometheus", *flags.split(), f"--web.listen-address={self.prometheus}"])
        wait_until("Prometheus answers", self.why_unready)

    def why_unready(self) -> OSError | None:
        try:
            self.query("up")
        except OSError as error:
            return error
        return None

    def api(self, path: str) -> Any:
        with build_opener(ProxyHandler({})).open(f"http://{self.prometheus}/api/v1/{path}") as got:
            return json.load(got)["data"]

    def query(self, expression: str) -> Any:
        expression = expression.replace("$__rate_interval", "1m")
        return self.api("query?" + urlencode({"query": expression}))["result"]

    def send_commands(self) -> None:
        host, port = self.gateway.split(":")
        commands = b"SET k v\nGET k\nINCR n\n"
        cli = ["redis-cli", "-h", host, "-p", port]
        subprocess.run(cli, input=commands, capture_output=True, check=False)

    def without_data(self, expressions: list[str]) -> list[str]:
        self.send_commands()
        return [each for each in expressions if not self.query(each)]

    def expect_alerts(self, *expected: str) -> None:
        def difference() -> set[str]:
            self.send_commands()
            labels = [each["metric"] for each in self.query('ALERTS{alertstate="firing"}')]
            # The disk is this machine's, and may well be slow.
            firing = {describe(each) for each in labels if each["alertname"] != "QuorateSlowDisk"}
            return firing ^ set(expected)

        wait_until(f"just these fire: {', '.join(expected)}", difference)


def describe(labels: dict[str, str]) -> str:
    server = labels.get("instance") if labels.get("job") == "quorate-replica" else None
    return f"{labels['alertname']} {labels.get('replica', server) or ''}".strip()


def check(site: Site) -> None:
    nodes = site.start_cluster()
    site.start_prometheus(nodes, site.start_gateway())

    rules = (DEPLOY / "alerts.yml").read_text()
    metrics = sorted(set(re.findall(r"quorate_\w+", rules)))
    wait_until("every metric in the rules exists", lambda: site.without_data(metrics))
    # Between two edges, a quantile is only a guess.
    for buckets, threshold in re.findall(r"histogram_quantile.*?(\w+_bucket).* > (\S+)", rules):
        if not site.query(f'{buckets}{{le="{threshold}"}}'):
            sys.exit(f"{threshold} is no edge of {buckets}")
    panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    wait_until(
        f"the dashboard's {len(queries)} queries have data", lambda: site.without_data(queries)
    )

    (liar,) = (node["name"] for node in nodes if node["liar"])
    standing = ("QuorateCredentialExpires", f"QuorateReplicaSilent {liar}")
    site.expect_alerts(*standing)
    dead = next(node["name"] for node in nodes if not node["liar"])
    site.replicas[dead].kill()
    site.expect_alerts(
        *standing, f"QuorateReplicaDown {dead}", f"QuorateGatewayMissesReplica {dead}"
    )

    evaluated = [rule for group in site.api("rules")["groups"] for rule in group["rules"]]
    broken = [rule["name"] for rule in evaluated if rule["health"] != "ok"]
    if broken or len(evaluated) != rules.count("- alert:"):
        sys.exit(f"{len(evaluated)} rules were loaded, and these failed: {broken}")


def main() -> None:
    subprocess.run(
        ["promtool", "check", "rules", "--lint-fatal", DEPLOY / "alerts.yml"], check=True
    )
    subprocess.run(["promtool", "test", "rules", DEPLOY / "alerts.test.yml"], check=True)
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        try:
            check(Site(Path(sys.argv[1]).resolve(), Path(root), stack))
        except BaseException:
            print((Path(root) / "log").read_text()[-8000:], file=sys.stderr)
            raise


main()
