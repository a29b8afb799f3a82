//! The table of payments, with and without homes.

use super::workload::{Mix, Workload};
use super::world::{self, MEASURED, Scenario};
use crate::agenda::SECOND;
use crate::network::NETWORKS;

const CALLERS: usize = 1_024;

pub fn payments() {
    println!("mix\ttrip ms\tgateways\thomes\tpayments/s\tp50 ms\tp99 ms");
    for mix in [Mix::OneMerchant, Mix::Zipf, Mix::ZipfAndFee, Mix::ZipfAndSomeFees] {
        let workload = Workload::new(mix);
        for network in NETWORKS {
            for (gateways, has_homes) in
                [(1, false), (8, false), (8, true), (64, false), (64, true)]
            {
                let latencies = world::run(
                    Scenario { network, gateways, callers: CALLERS, has_homes },
                    &workload,
                );
                let rate = latencies.count() as u64 * SECOND / MEASURED;
                let [p50, p99] = [50, 99].map(|percent| latencies.percentile(percent));
                println!(
                    "{mix:?}\t{}\t{gateways}\t{has_homes}\t{rate}\t{p50:.0}\t{p99:.0}",
                    network.milliseconds()
                );
            }
        }
    }
}
