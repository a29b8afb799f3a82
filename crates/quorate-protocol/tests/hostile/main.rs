//! What a liar, a stranger, the operator or another namespace's writer can do that the simulator's
//! checks of answers would miss.

mod backlog;
mod catch_up;
mod cold;
mod commits;
mod credentials;
mod damage;
mod floods;
mod group;
mod holds;
mod lapses;
mod late;
mod lines;
mod listings;
mod lookups;
mod memory;
mod namespaces;
mod operator;
mod overload;
mod passes;
mod proposals;
mod read_errors;
mod reconnects;
mod register;
mod renames;
mod repair;
mod retention;
mod returns;
mod revocations;
mod rivals;
mod rotations;
mod rounds;
mod shares;
mod space;
mod stray_puts;
mod swaps;
