//! The formats and rules of transactions, by themselves.
//!
//! The attempt locks the keys X and Y, and only reads Z.

mod attempts;
mod bank;
mod endings;
mod horizons;
mod plaintexts;
mod reads;
mod registers;
mod samples;
mod statuses;
mod upgrade;
mod writes;
