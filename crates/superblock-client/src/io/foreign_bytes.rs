//! Counts the bytes that the device receives for no socket of the call. A flood to an unused port shows nowhere else.
//! Only Linux lets an app read these counters.

#[derive(Default)]
pub(super) struct ForeignByteCounter {
    /// The highest difference so far between the device's bytes and the allowance for the call's own.
    excess_byte_count: Option<i64>,
}

/// Returns the received bytes of all interfaces but the loopback one in the `text` of `/proc/net/dev`.
fn sum_received_bytes(text: &str) -> i64 {
    let interfaces =
        text.lines().filter_map(|line| line.rsplit_once(':')).filter(|(name, _)| name.trim() != "lo");
    interfaces.filter_map(|(_, counters)| counters.split_whitespace().next()?.parse::<i64>().ok()).sum()
}

impl ForeignByteCounter {
    /// Returns the foreign bytes since the last call. The call has sent and received `own_byte_count` bytes in all.
    pub(super) fn read_new_bytes(&mut self, own_byte_count: u64) -> usize {
        std::fs::read_to_string("/proc/net/dev").map_or(0, |text| self.count_new_bytes(&text, own_byte_count))
    }

    fn count_new_bytes(&mut self, text: &str, own_byte_count: u64) -> usize {
        // The factor allows for packet headers, and for a tunnel, whose packets two interfaces count.
        let excess_count = sum_received_bytes(text) - 3 * own_byte_count as i64;
        let last_count = self.excess_byte_count.unwrap_or(excess_count);
        self.excess_byte_count = Some(last_count.max(excess_count));
        usize::try_from(excess_count - last_count).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_of_the_loopback_interface_and_of_the_call_are_not_foreign() {
        let mut counter = ForeignByteCounter::default();
        let counts = [(5000, 0), (9000, 0), (12_000, 1000), (12_000, 2000), (20_000, 2000)].map(|(total, own)| {
            let text = format!(
                "Inter-| Receive | Transmit\n face |bytes packets\n    lo: {} 7\n  eth0: {total} 3\nwlan0:100 1\n",
                10 * total
            );
            counter.count_new_bytes(&text, own)
        });
        assert_eq!(counts, [0, 4000, 0, 0, 5000]);
    }
}
