//! Switches and counters that compare the relay's designs.

use std::{collections::BTreeMap, sync::LazyLock};

use parking_lot::Mutex;

use crate::peer::protocol::Message;

pub static SETTINGS: LazyLock<[usize; 4]> = LazyLock::new(|| {
    [("BATCH_MS", 100), ("SELECTED_COUNT", 2), ("PUSH", 1), ("SHORT_BODY", 1)]
        .map(|(name, default)| std::env::var(name).map_or(default, |text| text.parse().unwrap()))
});
static COUNTS: Mutex<BTreeMap<String, (usize, usize)>> = Mutex::new(BTreeMap::new());

pub fn record_message(message: &Message, byte_count: usize) {
    static DIRECTORY: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("COUNTS_DIRECTORY").ok());
    let Some(directory) = &*DIRECTORY else { return };
    let tags = superblock_wire::encode(message);
    let kind = match message {
        Message::PoolUpdate(update) => format!("update-{}", update.is_push_link),
        Message::Request(_) => format!("request-{}", tags[1]),
        Message::Response(_) => format!("response-{}", tags[1]),
        _ => format!("message-{}", tags[0]),
    };
    let mut counts = COUNTS.lock();
    let count = counts.entry(kind).or_default();
    *count = (count.0 + 1, count.1 + byte_count);
    if count.0 % 10 == 0 {
        let text =
            String::from_iter(counts.iter().map(|(kind, count)| format!("{kind} {} {}\n", count.0, count.1)));
        std::fs::write(format!("{directory}/{}", std::process::id()), text).unwrap();
    }
}
