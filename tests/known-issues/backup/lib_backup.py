"""Shared by the scripts in this folder: a real cluster in a temporary folder, and its commands."""

import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv


class SetupFailed(Exception):
    pass


def need(holds, what):
    if not holds:
        raise SetupFailed(what)


def binary(name="quorate", variable="QUORATE_BIN"):
    need(variable in os.environ, f"set ${variable} to the folder of the programs")
    path = Path(os.environ[variable]).resolve()
    return str((path if path.is_dir() else path.parent) / name)


def wait_until(what, holds, limit=60, step=0.02):
    end = time.monotonic() + limit
    while not holds():
        need(time.monotonic() < end, f"waited {limit} s until {what}")
        time.sleep(step)


class Cluster:
    """`quorate dev --faults 1`, or `quorate-lab cluster` if `lab`."""

    def __init__(self, *options, lab=False, variable="QUORATE_BIN", gateways=0):
        self.options, self.lab, self.variable, self.gateways = options, lab, variable, gateways
        self.children = []

    def __enter__(self):
        self.work = Path(tempfile.mkdtemp(prefix="backup-find-"))
        self.root = self.work / "cluster"
        self.quorate = binary(variable=self.variable)
        self.supervisor = None
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self):
        (self.root / "dev.json").unlink(missing_ok=True)
        head = (
            [binary("quorate-lab", self.variable), "cluster"] if self.lab else [self.quorate, "dev"]
        )
        command = [*head, "--dir", self.root, "--faults", "1", "--base-port", "0"]
        command += ["--gateways", str(self.gateways), *self.options]
        with open(self.work / "dev.log", "ab") as log:
            self.supervisor = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(
            "the cluster serves",
            lambda: (self.root / "dev.json").exists() or self.supervisor.poll() is not None,
        )
        need(self.supervisor.poll() is None, (self.work / "dev.log").read_text())
        self.manifest = json.loads((self.root / "dev.json").read_text())
        self.nodes = self.manifest["nodes"]
        self.config = str(self.root / "client/client.toml")
        self.map = str(self.root / "operator/cluster.map")

    def stop(self):
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        self.children = []
        if self.supervisor:
            self.supervisor.terminate()
            self.supervisor.wait()

    def __exit__(self, *_):
        self.stop()
        subprocess.run([self.quorate, "dev", "clean", "--dir", self.root], capture_output=True)
        shutil.rmtree(self.work, ignore_errors=True)

    def environment(self, config=None):
        return {
            **os.environ,
            "QUORATE_DIR": str(self.root / "operator"),
            "QUORATE_CONFIG": config or self.config,
        }

    def attempt(self, *words, config=None, given=None, program=None, prefix=(), timeout=100):
        return subprocess.run(
            [*prefix, program or self.quorate, *map(str, words)],
            cwd=self.work,
            env=self.environment(config),
            input=given,
            capture_output=True,
            text=True,
            errors="surrogateescape",
            timeout=timeout,
        )

    def run(self, *words, **options):
        ran = self.attempt(*words, **options)
        need(
            ran.returncode == 0,
            f"quorate {' '.join(map(str, words))}: exit {ran.returncode}: {ran.stderr}",
        )
        return ran.stdout

    def spawn(self, *words, config=None, program=None, prefix=()):
        child = subprocess.Popen(
            [*prefix, program or self.quorate, *map(str, words)],
            cwd=self.work,
            env=self.environment(config),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.children.append(child)
        return child

    def issue(self, name, owner="cluster/client/dev.owner", role="writer", extra=(), settings=""):
        """Returns the path of a configuration with a new credential."""
        self.run("namespace", "issue", f"{name}.cred", "--owner", owner, "--role", role, *extra)
        path = self.work / f"{name}.toml"
        path.write_text(f'map_file = "{self.map}"\ncredential_file = "{name}.cred"\n{settings}')
        return str(path)

    def namespace(self, name, settings=""):
        self.run("namespace", "create", f"{name}.owner")
        return self.issue(name, f"{name}.owner", settings=settings)

    def write_lines(self, name, entries):
        """Each entry is (key, value) or (key, value, deadline in microseconds)."""
        with open(self.work / name, "w") as file:
            for key, value, *deadline in entries:
                line = {"key": key, "value": value}
                if deadline and deadline[0] is not None:
                    line["expires_at_us"] = deadline[0]
                file.write(json.dumps(line) + "\n")
        return name

    def contents(self, config=None):
        return parse(self.run("export", "-", config=config))

    def kill_node(self, node):
        try:
            os.kill(node["pid"], signal.SIGKILL)
        except ProcessLookupError:
            pass

    def start_node(self, node):
        with open(node["log"], "ab") as log:
            child = subprocess.Popen(node["command"], stdout=log, stderr=log)
        self.children.append(child)
        node["pid"] = child.pid


def parse(text):
    """An export, as {name: (value, deadline)}."""

    def field(line, name):
        return line[name] if name in line else base64.b64decode(line[name + "_base64"])

    lines = [json.loads(line) for line in text.split("\n") if line.strip()]
    entries = {
        field(line, "key"): (field(line, "value"), line.get("expires_at_us")) for line in lines
    }
    assert len(entries) == len(lines), "a key is exported twice"
    return entries


def in_seconds(seconds):
    return int((time.time() + seconds) * 1e6)


def main(test):
    """`test` returns (is_fault, message)."""
    try:
        is_fault, message = test()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(("FAULT: " if is_fault else "RIGHT: ") + message)
    sys.exit(1 if is_fault else 0)
