//! The shipped units. tests/manual/run follows the deployment guide.

const GUIDE: &str = include_str!("../../../../docs/deployment.md");

/// A retired server has erased its key, and its unit must not start it again at each boot.
#[test]
fn the_unit_starts_a_server_only_while_the_guides_key_file_exists() {
    let unit = include_str!("../../../../deploy/quorate-replica.service");
    let condition = unit.lines().find_map(|line| line.strip_prefix("ConditionPathExists="));
    assert!(GUIDE.contains(&format!("key_file = {:?}", condition.unwrap())));
}
