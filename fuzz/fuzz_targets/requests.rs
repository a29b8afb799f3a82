//! Edited requests from a client and from peers, fed to a live replica.
#![no_main]

use quorate_fuzz::Edit;
use quorate_fuzz::cluster::{Edited, play};

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Edit>)| play(Edited::Requests, &input));
