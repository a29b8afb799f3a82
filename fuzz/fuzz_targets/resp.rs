//! Any bytes as a Redis client's requests.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| quorate_gateway::check_parser(bytes));
