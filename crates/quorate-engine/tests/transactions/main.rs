//! The real rules for transactions, over honest registers, in schedules that each test writes out.

mod consent;
mod cuts;
mod deadlines;
mod expiring;
mod floods;
mod full;
mod giving_up;
mod groups;
mod hot_reads;
mod limits;
mod locks;
mod merging;
mod overload;
mod reads;
#[path = "../../../quorate-lab/src/sim/bank/registers.rs"]
#[allow(dead_code, reason = "the simulator uses the rest")]
mod registers;
mod rivals;
mod rounds;
mod traces;
mod upgrade;
mod waves;
mod world;
