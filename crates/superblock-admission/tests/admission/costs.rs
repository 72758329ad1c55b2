//! What an admission pays for.

use std::time::Duration;

use superblock_admission::{Gate, TICK_INTERVAL, Traffic};
use superblock_wire::datagram::{CookieKey, RequestFlags};

use crate::model::{create_request, create_source};

/// Returns the session rate of a congested gate whose sessions come from `source_count` sources. After the first `plain_count`,
/// each sends `query_count` queries.
fn measure_session_rate(query_count: usize, follows_loss: bool, source_count: u32, plain_count: u32) -> f64 {
    let mut gate = Gate::new(CookieKey([0; 16]));
    let statuses = (0..200 + 9 * plain_count).map(|index| {
        let (now, (address, source)) = (TICK_INTERVAL * index, create_source(index % source_count));
        let ticket = gate.answer_hello(now, address, source, None).expect("the hello has no limit");
        for kind in [vec![0], vec![2; if index < plain_count { 0 } else { query_count }]].concat() {
            let flags = RequestFlags {
                accepts_wait: true,
                follows_loss: follows_loss && kind == 2,
                ..Default::default()
            };
            gate.admit_datagram(now, address, source, &create_request(kind, ticket.cookie), flags);
        }
        gate.record_traffic(Traffic::Other, 450);
        gate.update_rate(now, Duration::from_millis(150))
    });
    statuses.last().and_then(|status| status.session_rate).expect("the delay closes the gate")
}

#[test]
fn audits_lower_the_session_rate_unless_they_are_repeats() {
    let plain_rate = measure_session_rate(0, false, 200, 0);
    let ratios = [false, true].map(|follows_loss| measure_session_rate(4, follows_loss, 200, 0) / plain_rate);
    assert!((0.18..0.22).contains(&ratios[0]) && ratios[1] > 0.4, "{ratios:?}");
}

#[test]
fn the_audits_of_phones_behind_one_address_lower_the_session_rate_too() {
    let ratio = measure_session_rate(4, false, 1, 100) / measure_session_rate(0, false, 1, 100);
    assert!(ratio < 0.25, "{ratio}");
}
