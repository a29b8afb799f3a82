//! What `status`, the log and the metrics call the cause of a stuck watermark.

use super::Cause;
use crate::map::{Map, NodeId};

/// A clause that tells anybody who meets a closed namespace what to do.
pub const WHY_CLOSED: &str = "a group's disks were restored or salvaged, and its owner has yet to run `quorate namespace reopen`";

impl Cause {
    /// Every [label](Cause::label).
    pub const LABELS: [&str; 11] = [
        "undecided",
        "disk_full",
        "comparing",
        "following",
        "lost",
        "unclaimed",
        "suspended",
        "unverified",
        "disputed",
        "closed",
        "doubted",
    ];

    /// Its name in metrics and JSON.
    pub fn label(&self) -> &'static str {
        let [
            undecided,
            full,
            comparing,
            following,
            lost,
            unclaimed,
            suspended,
            unverified,
            disputed,
            closed,
            doubted,
        ] = Self::LABELS;
        match self {
            Self::Undecided(_) => undecided,
            Self::Full => full,
            Self::Comparing => comparing,
            Self::Following(_) => following,
            Self::Lost(_) => lost,
            Self::Unclaimed(_) => unclaimed,
            Self::Suspended => suspended,
            Self::Unverified(_) => unverified,
            Self::Disputed(..) => disputed,
            Self::Closed => closed,
            Self::Doubted(_) => doubted,
        }
    }

    /// Whether it names this member.
    pub fn names(&self, node: NodeId) -> bool {
        matches!(self, Self::Following(all) | Self::Lost(all) | Self::Unclaimed(all) | Self::Unverified(all) | Self::Disputed(_, all) | Self::Doubted(all) if all.contains(&node))
    }

    /// What `map` calls the members that it names.
    pub fn servers(&self, map: &Map) -> Vec<String> {
        let named = map.nodes.iter().filter(|(id, _)| self.names(**id));
        named.map(|(_, node)| node.name.clone()).collect()
    }

    /// A clause that can follow "because".
    pub fn describe(&self, map: &Map) -> String {
        let servers = self.servers(map).join(", ");
        match self {
            Self::Undecided(id) => {
                format!(
                    "key {id} has an unfinished write, which needs a client with a writer's credential. If one is connected, the credential that made the write may have expired: start every server, or have the owner run `quorate namespace revoke` on that credential"
                )
            }
            Self::Closed => WHY_CLOSED.into(),
            Self::Full => "the disk or the memory is full".into(),
            Self::Comparing => "every key is being compared with the peers'".into(),
            Self::Following(_) if servers.is_empty() => "missed writes are being fetched".into(),
            Self::Following(_) => format!("repair waits for {servers}"),
            Self::Lost(_) => format!("too many disks are lost: {servers}"),
            Self::Unclaimed(_) => format!("it has not been reached by {servers}"),
            Self::Unverified(_) => format!("nothing proves the horizon, ceiling or restore shown by {servers}. Finish any restore, and start every server. If a merge still waits, name them to `quorate declare`"),
            Self::Disputed(id, _) => format!("too few members vote, and they disagree about key {id}. Find out which of {servers} lie or have gone back to an old disk, and name those to `quorate declare`"),
            Self::Doubted(_) => format!("a salvage has found keys that {servers} would have deleted and dropped, and only the operator can say whether to believe that"),
            Self::Suspended => "a change of servers has not ended, or a server that was declared faulty has not been replaced. If it is back, run `quorate undeclare`. If the group has just been restored, run `quorate cluster restore` again".into(),
        }
    }
}
