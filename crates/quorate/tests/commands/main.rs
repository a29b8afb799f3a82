//! Drives the `quorate` binary as its users do, against clusters of real processes.

mod changes;
mod crowds;
mod data;
mod deployment;
mod dev;
mod forks;
mod founding;
mod gateway;
mod harness;
mod json;
mod logs;
mod offline;
mod old_maps;
mod operator_answers;
mod operator_slips;
mod recovery;
mod released;
mod reruns;
mod reserved_drafts;
mod restored;
mod rotation;
mod slips;
mod space;
mod status;
mod system_calls;
mod unstarted;
