//! What the table deducts from the budget, and what it does once an allowance is exhausted.

use super::*;

/// Leaves `packet_count` packets and `connect_count` connects of the unused `allowance`.
fn reduce_allowance(driver: &Driver, allowance: Allowance, packet_count: usize, connect_count: usize) {
    let limit = allowance.get_limit(0, false);
    let traffic = Traffic {
        packet_count: limit.packet_count - packet_count,
        connect_count: limit.connect_count - connect_count,
    };
    assert!(driver.table.budget.deduct_traffic(allowance, traffic));
}

#[test]
fn a_transmission_beyond_either_limit_is_not_sent() {
    for (carrier, packet_count, connect_count) in
        [(Carrier::Datagram, 1, 0), (Carrier::Stream, 1, 2), (Carrier::Stream, 2, 1)]
    {
        let mut driver = Driver::new();
        reduce_allowance(&driver, Allowance::Sync, packet_count, connect_count);
        for is_denied in [false, true] {
            let id = driver.open_claim_request(MACHINE);
            driver.table.send(&mut driver.protocol, id, carrier);
            assert_eq!(driver.drain_actions().is_empty(), is_denied);
            assert_eq!(driver.get_entry(id).is_sent(), !is_denied);
            assert_eq!(driver.table.is_over_budget(), is_denied);
        }
    }
}

#[test]
fn messages_count_with_their_length() {
    for (lengths, is_new_connection, packet_count) in
        [(&[10, 10][..], true, 1), (&[1100], false, 1), (&[1100], true, 2), (&[1, 16_384], false, 14)]
    {
        let messages = Vec::from_iter(lengths.iter().map(|length| vec![0; *length]));
        let expected = Traffic { packet_count, connect_count: is_new_connection.into() };
        assert_eq!(Traffic::from_messages(&messages, is_new_connection), expected);
    }
}

#[test]
fn restarts_do_not_raise_the_budget_above_the_documented_sums() {
    use Allowance::*;
    let budget = TrafficBudget::default();
    for _ in 0..3 {
        budget.record_new_list();
        budget.record_item_count(10);
    }
    let count_deductions = |packet_count, connect_count| -> usize {
        let traffic = Traffic { packet_count, connect_count };
        let counts = [Sync, Queries, Poll, PeerList]
            .map(|allowance| (0..).take_while(|_| budget.clone().deduct_traffic(allowance, traffic)).count());
        counts.iter().sum()
    };
    assert_eq!((count_deductions(1, 0), count_deductions(0, 1)), (2944 + 4 * 10, 1632));
}
