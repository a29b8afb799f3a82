//! The real rules for transactions, over atomic keys, in schedules that each test writes out.

mod cuts;
mod floods;
mod locks;
mod reads;
mod world;
