//! What the processes of a run cost, and what the liars among them did.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::process::Command;

/// `ss` takes about 15 s over 100,000.
const MOST_SOCKETS: u64 = 30_000;

/// The processes whose costs count.
#[derive(Debug, Default)]
pub struct Watched {
    /// Each one's role and id.
    pub processes: Vec<(&'static str, u32)>,
    /// Where each liar keeps its counts.
    pub lie_files: Vec<PathBuf>,
}

/// Running totals, by the thing that keeps each and the name that it is reported under.
#[derive(Debug, Default)]
pub struct Totals(HashMap<(String, String), u64>);

impl Totals {
    /// The growth since `before`, by name. What has since gone, such as a dead process, is left out.
    pub fn since(&self, before: &Self) -> BTreeMap<String, u64> {
        let mut growth = BTreeMap::new();
        for (key, total) in &self.0 {
            let earlier = before.0.get(key).copied().unwrap_or(0);
            *growth.entry(key.1.clone()).or_default() += total.saturating_sub(earlier);
        }
        growth
    }
}

impl Watched {
    /// Microseconds of user and system CPU, by role.
    pub fn cpu(&self) -> Totals {
        let ticks_per_second = rustix::param::clock_ticks_per_second();
        let read = |&(role, pid): &(&str, u32)| {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
            let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
            Some(((pid.to_string(), role.into()), ticks * 1_000_000 / ticks_per_second))
        };
        Totals(self.processes.iter().filter_map(read).collect())
    }

    /// TCP payload sent on open connections, by role. `None` without iproute2's `ss`, or if the
    /// machine has more sockets than that can list quickly.
    pub fn sent(&self) -> Option<Totals> {
        let counts = std::fs::read_to_string("/proc/net/sockstat").unwrap_or_default();
        if number_after(&counts, "TCP: inuse ").is_some_and(|sockets| sockets > MOST_SOCKETS) {
            return None;
        }
        let listing = Command::new("ss").arg("-tinpHO").output().ok()?;
        let roles: HashMap<u64, &str> =
            self.processes.iter().map(|&(role, pid)| (pid.into(), role)).collect();
        let read = |line: &str| {
            let role = roles.get(&number_after(line, "pid=")?)?;
            let ends = line.split_whitespace().skip(3).take(2).collect();
            Some(((ends, role.to_string()), number_after(line, "bytes_sent:")?))
        };
        let text = String::from_utf8_lossy(&listing.stdout);
        listing.status.success().then(|| Totals(text.lines().filter_map(read).collect()))
    }

    /// Lies delivered, by kind.
    pub fn lies(&self) -> Totals {
        let mut totals = Totals::default();
        for file in &self.lie_files {
            let text = std::fs::read(file).unwrap_or_default();
            let counts: HashMap<String, u64> = serde_json::from_slice(&text).unwrap_or_default();
            let source = file.display().to_string();
            totals
                .0
                .extend(counts.into_iter().map(|(kind, count)| ((source.clone(), kind), count)));
        }
        totals
    }
}

fn number_after(line: &str, label: &str) -> Option<u64> {
    line.split_once(label)?.1.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
}
