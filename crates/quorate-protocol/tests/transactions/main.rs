//! The real rules for transactions, over atomic keys, in schedules that each test writes out.

mod cuts;
mod deadlines;
mod floods;
mod full;
mod giving_up;
mod groups;
mod hot_reads;
mod limits;
mod locks;
mod merging;
mod reads;
mod world;
