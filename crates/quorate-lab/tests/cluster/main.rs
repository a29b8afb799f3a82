//! Whole clusters: real processes, sockets and disks, used through the client library.

mod abandoned;
mod attacks;
mod audit;
mod by_hand;
mod changes;
mod chaos;
mod command;
mod demo;
mod exactly_once;
mod fixture;
mod known_faults;
mod liar_metrics;
mod lifetimes;
mod listing;
mod live_changes;
mod privacy;
mod recovery;
mod resources;
mod scripts;
mod status;
mod status_samples;
mod store_files;
mod transfers;
mod unknown_writes;
mod watches;
mod watermarks;
