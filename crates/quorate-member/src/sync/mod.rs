//! A replica among its peers: whom it follows, what it gives its followers, and when it votes.
//!
//! | Part | Its job |
//! |---|---|
//! | `life` | Incarnations and maps, and what follows once they are on disk |
//! | `duties` | Which sets of slots a map gives it, and which group it follows for each |
//! | `sets`, `ledgers`, `arrange` | The passes of each set, and how they are split and joined |
//! | `former` | The groups that held those slots before |
//! | `guests` | Namespaces that have readers and have never had a writer |
//! | `drive`, `check` | Commits, polls and signature checks for those passes |
//! | `peers`, `follower`, `neighbour` | Its sessions to peers: standings, fences and facts |
//! | `timeouts` | When it gives up a request or a session |
//! | `feed` | Its followers' sessions |
//! | `merge`, `overrides`, `revocations` | When it has heard enough to vote |
//! | `restored` | When a copy of a disk may serve |
//! | `leftovers` | The keys that it has given away |
//! | `drops` | The orders by which the store drops dead keys |
//! | `courtesy` | How much its repair leaves to other processes |
//! | `report` | Its standing and its status |

mod arrange;
pub(super) mod check;
mod courtesy;
mod drive;
mod drops;
mod duties;
mod feed;
mod follower;
mod former;
mod guests;
pub(super) mod ledgers;
mod leftovers;
mod life;
mod merge;
mod neighbour;
mod overrides;
pub(super) mod peers;
mod report;
mod restored;
mod revocations;
pub(super) mod sets;
mod timeouts;
