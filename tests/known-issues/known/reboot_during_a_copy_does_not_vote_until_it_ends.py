"""A replica that reboots while its group copies a removed group's keys does not vote until the copy ends.

Trigger: two groups with no liar, 65 ms apart, and a million keys. The operator removes one. Once the other has begun to copy, one of its members
is rebooted: killed, and started 4 s later with an empty runtime directory. All its peers are up and voting.

What happens: its merge has to reach the end of its peers' feeds, which grow with the copy. Meanwhile the group has
no margin.
What is right: it votes about as soon as it does with no change under way, and long before the copy ends.
--control kills and starts it, and keeps its runtime directory.
"""

from lib_known import *

KEYS, DOWN = 1_000_000, 4


def restart(c, node, is_reboot):
    node.kill()
    if is_reboot:
        node.forget_boot()
    time.sleep(DOWN)
    node.start()
    return time.monotonic()


def main():
    with Cluster("--groups", "2", "--rtt", "65") as c:
        with (c.root / "keys").open("w") as file:
            file.writelines(
                json.dumps({"key": f"k{n}", "value": "v" * 30}) + "\n" for n in range(KEYS)
            )
        load = c.spawn("import", "-")
        load.communicate((c.root / "keys").read_text(), timeout=120)
        assert load.returncode == 0
        victim = next(node for node in c.nodes if node.group == 0)
        time.sleep(2)
        began = restart(c, victim, True)
        wait("it votes", lambda: c.vote(victim))
        usual = time.monotonic() - began

        servers = c.root / "operator/servers.toml"
        head, *entries = servers.read_text().split("[[server]]")
        leaving = [f'"{node.name}"' for node in c.nodes if node.group == 1]
        servers.write_text(
            "[[server]]".join(
                [head, *(entry for entry in entries if not any(name in entry for name in leaving))]
            )
        )
        apply = c.spawn("cluster", "apply")
        wait("the copy begins", lambda: "copying" in json.dumps(c.status().get("phase")).lower())
        time.sleep(0.5)
        began, voted, copied = restart(c, victim, not CONTROL), None, None
        while not (voted and copied):
            status, now = c.status(), time.monotonic() - began
            need(now < 90, "the change did not end")
            states = {node["name"]: node["state"] for node in status["nodes"]}
            voted = voted or (now if states.get(victim.name) in ("voting", "adopting") else None)
            copied = copied or (
                now if "copying" not in json.dumps(status.get("phase")).lower() else None
            )
            time.sleep(0.2)
        apply.communicate(timeout=60)
        sentence = f"it voted after {voted:.1f} s, and the copy ended after {copied:.1f} s; with no change a reboot takes {usual:.1f} s"
        need(copied > 3 * usual, "the copy was too short to tell: " + sentence)
        return voted > max(3 * usual, 0.7 * copied), sentence


finish(main)
