//! What the store promises, on sound, full and damaged disks.

mod author;
mod basics;
mod cache;
mod columns;
mod crashes;
mod damage;
mod faults;
mod format;
mod harness;
mod lineage;
mod model;
mod moved;
mod retention;
mod slots;
mod space;
mod strays;
mod tops;
mod unreadable;
mod upgrade;
