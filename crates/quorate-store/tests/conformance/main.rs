//! What the store promises, on sound, full and damaged disks.

mod author;
mod basics;
mod cache;
mod crashes;
mod damage;
mod format;
mod harness;
mod model;
mod space;
mod upgrade;
